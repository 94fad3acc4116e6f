// Where a revision stands as a whole. The command line judges a comparison in the same way.
import { count } from "./dom.js";
import { findingsIn, isPending } from "./verdicts.js";

// What the job of a query leaves undecided, whatever its status.
const OF_QUERY = "properties (the job is a query)";

// Every job has exactly one of these.
export function standing(job) {
  const { status, against } = job;
  if (job.undecided?.includes(OF_QUERY)) return "query";
  if (isPending(job) || status === "cancelled") return status;
  if (status !== "complete" && status !== "stopped") return "unanswered";
  if (!against && (status === "stopped" || hasFindings(job))) return "uncompared";
  if (job.undecided?.length && !against?.new.length) return "undecided";
  if (!against) return "fine";
  if (doubt(job)) return "unsure";
  if (against.new.length) return "new";
  return remark(against) ? "warned" : "fine";
}

export function hasFindings(job) {
  return job.findings.length > 0 || job.verdicts.some((verdict) => findingsIn(verdict, []).length > 0);
}

export function needsAttention(job) {
  return !isPending(job) && !["fine", "query"].includes(standing(job));
}

// Says what is worth a look although it is no finding, if anything.
export function remark({ weakened = [], new_warnings = [], error }) {
  const remarks = [
    ...(error ? ["the old model has no verdict"] : []),
    ...weakened,
    ...new_warnings.map(({ message }) => `new warning: ${message}`),
  ];
  return remarks.length > 1 ? `${remarks[0]}, and ${count(remarks.length - 1, "other remark")}` : remarks[0];
}

// Says why a comparison cannot tell whether the revision broke anything, if it cannot.
export function doubt({ status, against }) {
  if (against.new.length) return against.error ? "the old model has no verdict, so the findings may be old" : "";
  if (against.error?.startsWith("invalid:")) return "the old model is invalid, so nothing is compared";
  const open = whatIsOpen(status, against);
  return open && against.error ? `${open}; the old model has no verdict` : open;
}

function whatIsOpen(status, against) {
  if (status === "stopped") return "stopped at a known finding, so the rest is not checked";
  if (status !== "complete") return "the check did not finish";
  if (against.undecided?.length) return `undecided: ${against.undecided.join(", ")}`;
  const lost = notSought(against).length;
  if (lost) return `no longer checks ${count(lost, "finding")} of the old model`;
  if (against.unchecked?.length) return `fails as before, but its line has changed: ${against.unchecked.join(", ")}`;
  return against.weakened?.length ? `checks less: ${remark({ ...against, error: undefined })}` : "";
}

// Returns the old model's findings that the revision neither shows nor rules out.
export function notSought({ unchecked = [], line_changed = [] }) {
  const shown = new Set(line_changed);
  return unchecked.filter((finding) => !shown.has(finding));
}
