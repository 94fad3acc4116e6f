// Where a revision stands as a whole. The server judges a comparison, by the code that the command line uses.
import { count, modelTime, number } from "./dom.js";
import { findingsIn, isPartial, isPending } from "./verdicts.js";

// What the job of a query leaves undecided, whatever its status.
export const OF_QUERY = "properties (the job is a query)";

// Every job has exactly one of these.
export function standing(job) {
  const { status, against, judgement } = job;
  if (isPending(job)) return status;
  if (isQuery(job)) return "query";
  if (status === "cancelled") return status;
  if (!["complete", "decided", "stopped"].includes(status)) return "unanswered";
  if (status === "decided" && job.error && !hasFindings(job) && !job.undecided) return "unanswered";
  if (!against && (status === "stopped" || hasFindings(job))) return "uncompared";
  if (job.undecided?.length && !against?.new.length) return "undecided";
  if (!against) return isPartial(job) ? "partial" : "ok";
  if (judgement.verdict !== "nothing_new") return judgement.verdict;
  return judgement.reason ? "warned" : "nothing_new";
}

export function isQuery(job) {
  return Boolean(job.undecided?.includes(OF_QUERY));
}

// Holds also for a revision whose findings give it another standing.
export function leavesUndecided(job) {
  return job.undecided?.length > 0 && !isQuery(job);
}

// A job that is still running names only the first of them.
export function allFindings(job) {
  if (isPending(job)) return job.progress.verdicts?.findings ?? [];
  return [...job.verdicts.flatMap((verdict) => findingsIn(verdict, [])).map(({ finding }) => finding), ...job.findings];
}

export function findingCount(job) {
  return isPending(job) ? (job.progress.verdicts?.failed ?? 0) : allFindings(job).length;
}

export function hasFindings(job) {
  return findingCount(job) > 0;
}

// Holds however far the job has come, and however it has ended.
export function failsUncompared(job) {
  return !job.against && !isQuery(job) && hasFindings(job);
}

export function needsAttention(job) {
  if (isPending(job)) return failsUncompared(job) || job.activity?.stalled_seconds > 0;
  return !["ok", "nothing_new", "partial", "query"].includes(standing(job));
}

// Names what a comparison has to remark, though it has no new finding.
export function remarks({ new_warnings = [], grown = [], accepted = [], error }) {
  return [
    new_warnings.length && "new warnings",
    grown.length && "grown values",
    accepted.some(({ changes }) => changes.length) && "accepted changes",
    error && "no old verdict",
  ].filter(Boolean);
}

// Returns a job's verdict in a word or two, and the class that colours it.
export function headline(job) {
  const says = (mood, words) => ({ mood, words });
  const unfinished = (mood, words) =>
    failsUncompared(job) ? says("deadlock", `${words}, ${number(findingCount(job))} failed`) : says(mood, words);
  switch (standing(job)) {
    case "unanswered":
    case "cancelled":
      return unfinished("violated", job.status === "decided" ? "not counted" : job.status);
    case "query":
      return job.status === "complete" ? says("unentered", "query") : says("violated", `query, ${job.status}`);
    case "undecided":
      return says("violated", "undecided");
    case "new":
      return says("deadlock", `${job.against.new.length} new`);
    case "unsure":
      return says("violated", job.status === "stopped" ? "stopped, unsure" : "unsure");
    case "warned":
      return says("violated", remarks(job.against).join(", "));
    case "uncompared":
      return says("deadlock", job.status === "stopped" ? "stopped" : "findings");
    case "partial":
      return says("partial", "only a part checked");
    case "ok":
      return says("ok", "ok");
    case "nothing_new":
      return hasFindings(job) ? says("known", "nothing new") : says("ok", "ok");
    default:
      return job.activity?.stalled_seconds
        ? unfinished("violated", `${job.status}, stalled`)
        : unfinished("unentered", job.status);
  }
}

// Returns the same with the numbers of the findings and of the open verdicts.
export function fullHeadline(job) {
  const { mood, words } = headline(job);
  const judged = job.status === "complete" || job.status === "decided";
  const parts = [
    !["findings", "undecided"].includes(words) && words,
    judged && hasFindings(job) && count(findingCount(job), "finding") + (job.against ? " in all" : ""),
    leavesUndecided(job) && `${count(job.undecided.length, "verdict")} undecided`,
  ];
  return { mood, words: parts.filter(Boolean).join(", ") };
}

// Says why a compared job is worth a look, with the first detail of each kind.
export function reason({ judgement, against: { weakened = [], accepted = [], new_warnings = [], grown = [] } }) {
  const kinds = [
    weakened,
    accepted.flatMap(({ changes }) => changes),
    grown.map(growth),
    new_warnings.map(({ message }) => message),
  ];
  return [judgement.reason, ...kinds.flatMap((details) => details.slice(0, 1))].join("; ");
}

export function growth({ name, configuration, from, to, unit }) {
  return `${name}${configuration ? ` in ${configuration}` : ""}, from ${modelTime(from, unit)} to ${to === undefined ? "no bound" : modelTime(to, unit)}`;
}

// Returns the old model's findings that the revision neither shows nor rules out.
export function notSought({ unchecked = [], line_changed = [] }) {
  const shown = new Set(line_changed);
  return unchecked.filter((finding) => !shown.has(finding));
}
