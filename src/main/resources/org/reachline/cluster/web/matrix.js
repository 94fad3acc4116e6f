// A row for each revision, and a mark for its verdict in each configuration.
import { jobAddress } from "./address.js";
import { count, date, duration, element, number, numberCell, rowHeading, table } from "./dom.js";
import { optionsLine } from "./questions.js";
import { allFindings, findingCount, headline, isQuery, leavesUndecided, standing } from "./standing.js";
import {
  findingLinks,
  isPending,
  judgeOfListed,
  needsALook,
  ofWholeModel,
  statesIn,
  VERDICTS,
  withStates,
} from "./verdicts.js";

const LEAST_COLUMNS = 12;
// The widths of a mark, of a name with its status, and of what follows the marks of a row.
const MARK_PIXELS = 20;
const HEADING_PIXELS = 400;
const OTHERS_PIXELS = 300;
const MOST_OTHER_MARKS = 60;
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

// The verdicts fit the width, unless that is a phone's. Only what follows them may need scrolling.
export function matrix(jobs, width) {
  const names = columns(jobs, width);
  const headings = [...names].map((name) => element("span", { className: "upright", title: name }, name));
  return table(
    "matrix",
    ["Revision", "Status", ...headings, "", "Owner", "Submitted", "States", "Time"],
    jobs.map((job) => row(job, names)),
  );
}

// The configurations that most revisions have get columns. The others follow at the end of their own rows.
function columns(jobs, width) {
  const counts = new Map();
  for (const { name } of jobs.flatMap((job) => (isQuery(job) ? [] : job.verdicts)))
    counts.set(name, (counts.get(name) ?? 0) + 1);
  const commonestFirst = [...counts.keys()].sort((a, b) => counts.get(b) - counts.get(a));
  const fitting = (pixels) => Math.max(LEAST_COLUMNS, Math.floor(pixels / MARK_PIXELS));
  if (counts.size <= fitting(width - HEADING_PIXELS)) return new Set(commonestFirst);
  const shared = commonestFirst.filter((name) => counts.get(name) > 1);
  return new Set(shared.slice(0, fitting(width - HEADING_PIXELS - OTHERS_PIXELS)));
}

function row(job, names) {
  const verdicts = new Map(job.verdicts.map((verdict) => [verdict.name, verdict]));
  const states = statesIn(job.verdicts);
  const judge = judgeOfListed(job);
  const cells =
    !isQuery(job) && job.verdicts.some(({ name }) => names.has(name))
      ? [...names].map((name) =>
          element("td", { className: "verdict" }, verdicts.has(name) ? mark(job, verdicts.get(name), judge) : ""),
        )
      : [];
  return [
    revisionHeading(job),
    statusBadge(job),
    ...cells,
    element("td", { colSpan: 1 + names.size - cells.length }, isQuery(job) ? asked(job) : others(job, names, judge)),
    element("bdi", {}, job.owner),
    date(job.submitted_millis),
    numberCell(
      isPending(job) ? (job.progress.zones ? null : job.progress.states) : (job.status !== "decided" && states) || null,
    ),
    element("td", { className: "number" }, isPending(job) ? "" : duration(job.ended_millis - job.submitted_millis)),
  ];
}

function statusBadge(job) {
  const { mood, words } = headline(job);
  return element("span", { className: `badge status ${mood}` }, words);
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
    isPending(job) && findingCount(job) ? linksToFindings(job) : "",
    fresh.length ? findingLinks(job.job, fresh, MOST_LINKS) : "",
    known.length ? ["known:", findingLinks(job.job, known, MOST_LINKS, "known")] : "",
    leavesUndecided(job) && standing(job) !== "undecided"
      ? element(
          "a",
          { className: "badge undecided", href: jobAddress(job.job) },
          `${number(job.undecided.length)} undecided`,
        )
      : "",
    rest.length ? `${count(rest.length, "other configuration")}:\u00a0` : "",
    rest.slice(0, MOST_OTHER_MARKS).map((verdict) => mark(job, verdict, judge)),
    rest.length > MOST_OTHER_MARKS ? ` and ${number(rest.length - MOST_OTHER_MARKS)} more` : "",
  );
}

export function linksToFindings(job) {
  return findingLinks(job.job, allFindings(job), MOST_LINKS, "deadlock", findingCount(job));
}

function mark(job, verdict, judge) {
  const { kind, sign, words, finding } = judge(verdict);
  const title = `${verdict.name}: ${words}${withStates(verdict)}`;
  const href = jobAddress(job.job, finding ? { finding } : { configuration: verdict.name });
  // The keyboard reaches the same links on the revision's page, without passing thousands of marks.
  const tabIndex = finding && kind !== "known" ? 0 : -1;
  return element("a", { className: `mark ${kind}`, href, title, ariaLabel: title, tabIndex }, sign);
}
