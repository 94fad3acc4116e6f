// The night at a glance: how far it has come, who broke what, and every revision's verdicts.
import { address, jobAddress, remember } from "./address.js";
import { get } from "./api.js";
import { element, number, redraw, rowHeading, table, tile } from "./dom.js";
import { filterControls, hasOwnFinding, lacksVerdict, matches, ownFindings, query } from "./filters.js";
import { legend, matrix, revisionLink } from "./matrix.js";
import { findingLinks, isPending } from "./verdicts.js";

const PAGE_JOBS = 1000;
const MOST_NEWS = 15;
const MOST_LINKS = 3;

export function nightView(root, filters) {
  const summary = element("section");
  const news = element("section", { className: "scroll" });
  const grid = element("div", { className: "scroll tall" });
  const pages = element("p", { className: "controls" });
  const owners = element("datalist", { id: "owners" });
  const knownOwners = new Set();
  const controls = filterControls(filters, owners, (name, value) => {
    filters = { ...filters, [name]: value, after: "" };
    remember(address("", filters));
    // The next refresh repeats the request, and reports it if it fails.
    refresh().catch(() => {});
  });
  root.append(controls, summary, news, element("h2", {}, "All verdicts"), legend(), grid, pages);

  async function refresh() {
    const asked = filters;
    const [listed, status] = await Promise.all([get("jobs", { ...query(asked), limit: PAGE_JOBS }), get("status")]);
    if (asked !== filters) return;
    const jobs = listed.jobs.filter((job) => matches(job, filters));
    const filtered = Object.values(filters).some(Boolean);
    for (const job of listed.jobs) knownOwners.add(job.owner);
    redraw(
      owners,
      [...knownOwners].sort().map((owner) => new Option(owner)),
    );
    redraw(summary, progress(jobs, status));
    redraw(news, whatBroke(jobs));
    const empty = filtered ? "No revision matches." : "No jobs yet. Submit a model with reachline submit.";
    redraw(grid, jobs.length ? matrix(jobs) : element("p", {}, empty));
    redraw(
      pages,
      filters.after ? element("a", { href: address("", { ...filters, after: "" }) }, "Newest jobs") : "",
      listed.next === null
        ? ""
        : element("a", { id: "older", href: address("", { ...filters, after: listed.next }) }, "Older jobs"),
    );
  }
  return refresh;
}

// Every revision is in exactly one tile.
function progress(jobs, { nodes, lost }) {
  const pending = jobs.filter(isPending);
  const running = pending.filter((job) => job.status === "running").length;
  const unanswered = jobs.filter(lacksVerdict).length;
  const answered = jobs.filter((job) => !isPending(job) && !lacksVerdict(job));
  const broken = answered.filter(hasOwnFinding).length;
  const compared = answered.some((job) => job.against);
  const done = jobs.length - pending.length;
  return [
    element("h1", {}, `${number(done)} of ${number(jobs.length)} revisions done`),
    element("progress", { max: Math.max(1, jobs.length), value: done }),
    element(
      "div",
      { className: "tiles" },
      tile(number(broken), compared ? "with new findings" : "with findings", broken ? "deadlock" : ""),
      tile(number(unanswered), "without a verdict", unanswered ? "violated" : ""),
      tile(number(answered.length - broken), compared ? "nothing new" : "ok", "ok"),
      tile(number(running), "running"),
      tile(number(pending.length - running), "queued"),
      tile(
        number(nodes.length),
        lost.length ? `nodes up, ${number(lost.length)} lost` : "nodes up",
        lost.length ? "violated" : "",
      ),
    ),
  ];
}

function whatBroke(jobs) {
  // Without an old model nearly every revision of a failing plant would be listed.
  const compared = jobs.some((job) => job.against);
  const broke = (job) => compared && ownFindings(job).length > 0;
  const troubled = [
    ...jobs.filter(broke),
    ...jobs.filter((job) => !broke(job) && lacksVerdict(job) && job.status !== "cancelled"),
  ];
  if (!troubled.length) return [];
  const rows = troubled
    .slice(0, MOST_NEWS)
    .map((job) => [
      rowHeading(revisionLink(job)),
      element("bdi", {}, job.owner),
      broke(job)
        ? findingLinks(job.job, ownFindings(job), MOST_LINKS)
        : element("a", { href: jobAddress(job.job) }, `${job.status}: ${job.error ?? ""}`),
      job.against?.modules.join(", "),
    ]);
  const rest = troubled.length - rows.length;
  return [
    element("h2", {}, "What broke"),
    table("news", ["Revision", "Owner", "New findings, or the error", "Edited"], rows),
    rest ? element("p", {}, `And ${number(rest)} more: choose an owner, or only what needs attention.`) : "",
  ];
}
