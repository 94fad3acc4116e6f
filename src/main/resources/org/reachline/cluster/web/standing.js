// Where a revision stands as a whole. The server judges a comparison, by the code that the command line uses.
import { modelTime } from "./dom.js";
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
  if (status === "decided" && job.error && !hasFindings(job)) return "unanswered";
  if (!against && (status === "stopped" || hasFindings(job))) return "uncompared";
  if (job.undecided?.length && !against?.new.length) return "undecided";
  if (!against) return isPartial(job) ? "partial" : "fine";
  if (judgement.verdict !== "nothing_new") return judgement.verdict;
  return judgement.reason ? "warned" : "fine";
}

export function isQuery(job) {
  return Boolean(job.undecided?.includes(OF_QUERY));
}

// Holds also for a revision whose findings give it another standing.
export function leavesUndecided(job) {
  return job.undecided?.length > 0 && !isQuery(job);
}

export function allFindings(job) {
  return [...job.verdicts.flatMap((verdict) => findingsIn(verdict, [])).map(({ finding }) => finding), ...job.findings];
}

export function hasFindings(job) {
  return allFindings(job).length > 0;
}

export function needsAttention(job) {
  return !isPending(job) && !["fine", "partial", "query"].includes(standing(job));
}

// Says why a compared job is worth a look, with the first detail of each kind.
export function reason({ judgement, against: { weakened = [], new_warnings = [], grown = [] } }) {
  const kinds = [weakened, grown.map(growth), new_warnings.map(({ message }) => message)];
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
