// The night at a glance: how far it has come, who broke what, and every revision's verdicts.
import { activityTable, forecast } from "./activity.js";
import { address, jobAddress, remember } from "./address.js";
import { answerLoader } from "./answers.js";
import { get } from "./api.js";
import { count, element, number, redraw, setTitle, table, tile } from "./dom.js";
import { filterControls, findJobs } from "./filters.js";
import { legend, linksToFindings, matrix, revisionHeading } from "./matrix.js";
import { failsUncompared, leavesUndecided, reason, remarks, standing } from "./standing.js";
import { findingLinks, isPending, someNames } from "./verdicts.js";

const MOST_LINKS = 3;

// A search through all jobs may take seconds, so the next one waits this many times as long.
const REST_FACTOR = 4;

export function nightView(root, filters) {
  const summary = element("section");
  const broken = troubleList("What broke", "news", "New findings");
  const failing = troubleList("With findings, not compared", "failing", "Findings");
  const unsure = troubleList("To look into", "doubts", "Why");
  const errors = troubleList("Without a verdict", "errors", "Error");
  const open = troubleList("Undecided", "open", "What");
  const underWay = jobList("Under way");
  const grid = element("div", { className: "scroll tall" });
  const pages = element("p", { className: "controls" });
  const owners = element("datalist", { id: "owners" });
  const knownOwners = new Set();
  const addAnswers = answerLoader();
  let restUntil = 0;
  const controls = filterControls(filters, owners, (name, value) => {
    filters = { ...filters, [name]: value, after: "" };
    remember(address("", filters));
    // The next refresh repeats the request, and reports it if it fails.
    refresh().catch(() => {});
  });
  root.append(
    controls,
    summary,
    broken.node,
    failing.node,
    errors.node,
    open.node,
    unsure.node,
    underWay.node,
    element("h2", {}, "All verdicts"),
    legend(),
    grid,
    pages,
  );

  async function refresh() {
    const asked = filters;
    const started = performance.now();
    const stillWanted = () => asked === filters && root.isConnected;
    const [{ jobs, next }, status] = await Promise.all([findJobs(asked, stillWanted), get("status")]);
    await addAnswers(jobs);
    if (!stillWanted()) return;
    setTitle(["Night", filters.owner, filters.model].filter(Boolean).join(", "));
    restUntil = asked.attention ? performance.now() + REST_FACTOR * (performance.now() - started) : 0;
    const filtered = Object.values(filters).some(Boolean);
    for (const job of jobs) knownOwners.add(job.owner);
    redraw(
      owners,
      [...knownOwners].sort().map((owner) => new Option(owner)),
    );
    redraw(summary, progress(jobs, status, Boolean(asked.after), next !== null));
    const having = (...standings) => jobs.filter((job) => standings.includes(standing(job)));
    broken.show(jobs.filter(isBroken), (job) => findingLinks(job.job, job.against.new, MOST_LINKS));
    failing.show(jobs.filter(failsUncompared), (job) => [
      standing(job) === "uncompared" ? "" : `${job.status}: `,
      linksToFindings(job),
    ]);
    const lacking = (job) => [
      element("a", { href: jobAddress(job.job) }, lack(job)),
      findingLinks(job.job, job.against?.new ?? [], MOST_LINKS),
    ];
    errors.show(having("unanswered"), lacking);
    open.show(jobs.filter(leavesUndecided), lacking);
    unsure.show([...having("unsure"), ...having("warned")], (job) =>
      element("a", { href: jobAddress(job.job) }, reason(job)),
    );
    underWay.show(
      jobs.filter((job) => job.activity),
      activityTable,
    );
    const empty = filtered ? "No revision matches." : "No jobs yet. Submit a model with reachline submit.";
    redraw(grid, jobs.length ? matrix(jobs, grid.clientWidth) : element("p", {}, empty));
    redraw(
      pages,
      filters.after ? element("a", { href: address("", { ...filters, after: "" }) }, "Newest jobs") : "",
      next === null ? "" : element("a", { id: "older", href: address("", { ...filters, after: next }) }, "Older jobs"),
    );
  }
  return () => performance.now() >= restUntil && refresh();
}

function lack({ status, error = "", undecided }) {
  return undecided ? `undecided: ${someNames(undecided)} ` : `${status}: ${error} `;
}

function isBroken({ judgement }) {
  return judgement?.verdict === "new";
}

// Every revision is in the tile of its standing. One that has findings before or without a verdict is also in that of its findings.
function progress(jobs, { nodes, lost, backlog }, hasNewer, hasOlder) {
  const standings = jobs.map(standing);
  const total = (wanted) => standings.filter((one) => one === wanted).length;
  const trouble = (many, label, mood) => tile(number(many), label, many ? mood : "");
  const ifAny = (many, ...look) => (many ? trouble(many, ...look) : "");
  const failing = jobs.filter(failsUncompared).length;
  const remarked = new Set(jobs.flatMap((job) => (standing(job) === "warned" ? remarks(job.against) : [])));
  const compared = jobs.some((job) => job.against);
  const oldModels = [...new Set(jobs.flatMap((job) => job.old_model ?? []))];
  const missed = lost.filter(({ stopped }) => !stopped).length;
  const others = [hasNewer && "newer", hasOlder && "older"].filter(Boolean).join(" and ");
  const done = jobs.filter((job) => !isPending(job)).length;
  return [
    element("h1", {}, `${number(done)} of ${number(jobs.length)} revisions done${others ? " on this page" : ""}`),
    others ? element("p", { id: "coverage" }, `The counts and lists here leave out the ${others} jobs.`) : "",
    oldModels.length
      ? element("p", { id: "old-models" }, "Compared with ", element("bdi", {}, someNames(oldModels)))
      : "",
    element("progress", { max: Math.max(1, jobs.length), value: done }),
    forecast(backlog),
    element(
      "div",
      { className: "tiles" },
      compared
        ? trouble(jobs.filter(isBroken).length, "with new findings", "deadlock")
        : trouble(failing, "with findings", "deadlock"),
      trouble(total("unanswered"), "without a verdict", "violated"),
      ifAny(total("undecided"), "undecided", "violated"),
      ifAny(total("cancelled"), "cancelled", "violated"),
      ifAny(total("unsure"), "unsure", "violated"),
      ifAny(total("warned"), `with ${[...remarked].join(" or ")}`, "violated"),
      compared ? ifAny(failing, "with findings, not compared", "deadlock") : "",
      compared
        ? [tile(number(total("nothing_new")), "nothing new", "ok"), ifAny(total("ok"), "ok, not compared", "ok")]
        : tile(number(total("ok")), "ok", "ok"),
      ifAny(total("partial"), "ok in a part, with --only", "partial"),
      ifAny(total("query"), "from a query", ""),
      tile(number(total("running")), "running"),
      tile(number(total("queued")), "queued"),
      backlog.stalled_jobs ? tile(number(backlog.stalled_jobs), "stalled in the cluster", "violated") : "",
      tile(number(nodes.length), missed ? `nodes up, ${number(missed)} lost` : "nodes up", missed ? "violated" : ""),
    ),
  ];
}

// Lists all of some revisions, in a box that keeps its scroll position.
function jobList(title) {
  const heading = element("h2");
  const box = element("div", { className: "scroll short", tabIndex: 0 });
  const node = element("section", { hidden: true }, heading, box);
  function show(jobs, tabulate) {
    node.hidden = !jobs.length;
    heading.textContent = `${title}: ${count(jobs.length, "revision")}`;
    redraw(box, jobs.length ? tabulate(jobs) : "");
  }
  return { node, show };
}

function troubleList(title, className, column) {
  const list = jobList(title);
  function show(jobs, describe) {
    const rows = jobs.map((job) => [
      revisionHeading(job),
      element("bdi", {}, job.owner),
      describe(job),
      job.against?.modules.join(", ") || job.against?.edits[0],
    ]);
    const headings = ["Revision", "Owner", column, jobs.some((job) => job.against) ? "Edited" : ""];
    list.show(jobs, () => table(className, headings, rows));
  }
  return { node: list.node, show };
}
