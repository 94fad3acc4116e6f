// A row for each revision, and a mark for its verdict in each configuration.
import { jobAddress } from "./address.js";
import { count, date, duration, element, number, numberCell, rowHeading, table } from "./dom.js";
import { optionsLine } from "./questions.js";
import { allFindings, hasFindings, isQuery, leavesUndecided, standing } from "./standing.js";
import { findingLinks, isPending, judgeOfListed, needsALook, ofWholeModel, VERDICTS, withStates } from "./verdicts.js";

const MOST_COLUMNS = 60;
const MOST_OTHER_MARKS = 30;
const MOST_LINKS = 3;
const WORST_FIRST = ["deadlock", "violated", "property", "whole", "undecided", "known", "partial", "ok", "unentered"];

export function legend() {
  const entries = Object.entries(VERDICTS).map(([kind, { sign, words }]) =>
    element("span", {}, element("span", { className: `mark ${kind}` }, sign), words),
  );
  return element("div", { className: "controls" }, entries);
}

export function revisionHeading(job) {
  return rowHeading(
    element("a", { href: jobAddress(job.job), className: "name", title: job.model }, element("bdi", {}, job.model)),
    optionsLine(job),
  );
}

export function matrix(jobs) {
  const names = columns(jobs);
  const headings = [...names].map((name) => element("span", { className: "upright", title: name }, name));
  return table(
    "matrix",
    ["Revision", "Status", "Owner", "Submitted", "States", "Time", ...headings, ""],
    jobs.map((job) => row(job, names)),
  );
}

// The configurations that most revisions have get columns. The others follow at the end of their own rows.
function columns(jobs) {
  const counts = new Map();
  for (const { name } of jobs.flatMap((job) => (isQuery(job) ? [] : job.verdicts)))
    counts.set(name, (counts.get(name) ?? 0) + 1);
  const commonestFirst = [...counts.keys()].sort((a, b) => counts.get(b) - counts.get(a));
  const shared = commonestFirst.filter((name) => counts.size <= MOST_COLUMNS || counts.get(name) > 1);
  return new Set(shared.slice(0, MOST_COLUMNS));
}

function row(job, names) {
  const verdicts = new Map(job.verdicts.map((verdict) => [verdict.name, verdict]));
  const states = job.verdicts.reduce((sum, verdict) => sum + BigInt(verdict.states ?? 0), 0n);
  const judge = judgeOfListed(job);
  const cells =
    !isQuery(job) && job.verdicts.some(({ name }) => names.has(name))
      ? [...names].map((name) =>
          element("td", { className: "verdict" }, verdicts.has(name) ? mark(job, verdicts.get(name), judge) : ""),
        )
      : [];
  return [
    revisionHeading(job),
    status(job),
    element("bdi", {}, job.owner),
    date(job.submitted_millis),
    numberCell(
      isPending(job) ? (job.progress.zones ? null : job.progress.states) : (job.status !== "decided" && states) || null,
    ),
    element("td", { className: "number" }, isPending(job) ? "" : duration(job.ended_millis - job.submitted_millis)),
    ...cells,
    element("td", { colSpan: 1 + names.size - cells.length }, isQuery(job) ? asked(job) : others(job, names, judge)),
  ];
}

function status(job) {
  const badge = (mood, words) => element("span", { className: `badge ${mood}` }, words);
  switch (standing(job)) {
    case "unanswered":
      return badge("violated", job.status === "decided" ? "not counted" : job.status);
    case "query":
      return job.status === "complete" ? badge("unentered", "query") : badge("violated", `query, ${job.status}`);
    case "cancelled":
      return badge("violated", "cancelled");
    case "undecided":
      return badge("violated", "undecided");
    case "new":
      return badge("deadlock", `${job.against.new.length} new`);
    case "unsure":
      return badge("violated", job.status === "stopped" ? "stopped, unsure" : "unsure");
    case "warned":
      if (job.against.error) return badge("violated", "no old verdict");
      return badge("violated", remarks(job.against));
    case "uncompared":
      return badge("deadlock", job.status === "stopped" ? "stopped" : "findings");
    case "partial":
      return badge("partial", "only a part checked");
    case "fine":
      return hasFindings(job) ? badge("known", "nothing new") : badge("ok", "ok");
    default:
      if (job.progress.verdicts?.failed)
        return badge("deadlock", `${job.status}, ${job.progress.verdicts.failed} failed`);
      if (job.activity?.stalled_seconds) return badge("violated", `${job.status}, stalled`);
      return badge("unentered", job.status);
  }
}

function remarks({ new_warnings = [], grown = [] }) {
  return [new_warnings.length && "new warnings", grown.length && "grown values"].filter(Boolean).join(", ");
}

// A query is no check, so it has no marks. What its search has met on the way is still named.
function asked(job) {
  const { words, mood } = job.answer ?? { words: job.status === "complete" ? "…" : "", mood: "" };
  const formula = job.questions?.query ?? "";
  const met = allFindings(job).filter((finding) => finding !== "query");
  return element(
    "span",
    { className: "others asked" },
    element("code", { title: formula }, formula),
    element(
      "a",
      { className: `badge answer ${mood}`, href: jobAddress(job.job) },
      words || (isPending(job) ? "" : "no answer"),
    ),
    met.length ? ["also found:", findingLinks(job.job, met, MOST_LINKS)] : "",
  );
}

function others(job, names, judge) {
  const rank = (verdict) => WORST_FIRST.indexOf(judge(verdict).kind);
  const rest = job.verdicts.filter(({ name }) => !names.has(name)).sort((a, b) => rank(a) - rank(b));
  const fresh = job.findings.filter((finding) => needsALook(finding, job.against));
  const known = ofWholeModel(job.findings, job.verdicts).filter((finding) => !needsALook(finding, job.against));
  return element(
    "span",
    { className: "others" },
    fresh.length ? findingLinks(job.job, fresh, MOST_LINKS) : "",
    known.length ? ["known:", findingLinks(job.job, known, MOST_LINKS, "known")] : "",
    leavesUndecided(job) && standing(job) !== "undecided"
      ? element(
          "a",
          { className: "badge undecided", href: jobAddress(job.job) },
          `${number(job.undecided.length)} undecided`,
        )
      : "",
    rest.length ? `${count(rest.length, "other configuration")}:` : "",
    rest.slice(0, MOST_OTHER_MARKS).map((verdict) => mark(job, verdict, judge)),
    rest.length > MOST_OTHER_MARKS ? ` and ${number(rest.length - MOST_OTHER_MARKS)} more` : "",
  );
}

function mark(job, verdict, judge) {
  const { kind, sign, words, finding } = judge(verdict);
  const title = `${verdict.name}: ${words}${withStates(verdict)}`;
  const href = jobAddress(job.job, finding ? { finding } : { configuration: verdict.name });
  // The keyboard reaches the same links on the revision's page, without passing thousands of marks.
  const tabIndex = finding && kind !== "known" ? 0 : -1;
  return element("a", { className: `mark ${kind}`, href, title, ariaLabel: title, tabIndex }, sign);
}
