// The night's filters: their controls, and what they select.
import { element } from "./dom.js";
import { findingsIn, isPending } from "./verdicts.js";

const STATUSES = ["queued,running", "complete", "stopped", "invalid", "refused", "failed", "cancelled"];
const AGES = { "12h": "Last 12 hours", "24h": "Last 24 hours", "72h": "Last 3 days", "168h": "Last week" };
const HOUR_MILLIS = 3600000;

// Returns the findings that a revision answers for: with an old model to compare it with, only the new ones.
export function ownFindings(job) {
  return job.against ? job.against.new : [...job.verdicts.flatMap(findingsIn), ...job.findings];
}

export function lacksVerdict(job) {
  return !isPending(job) && job.status !== "complete" && job.status !== "stopped";
}

export function hasOwnFinding(job) {
  return ownFindings(job).length > 0 || (job.status === "stopped" && !job.against);
}

// The server selects by owner, status and time.
export function query({ owner, status, since, until, after }) {
  const hours = /^(\d{1,5})h$/.exec(since)?.[1];
  return {
    owner,
    status,
    until,
    after,
    since: hours ? new Date(Date.now() - hours * HOUR_MILLIS).toISOString() : since,
  };
}

// A model matches by whole parts of its path, so that r1 is not r10.
export function matches(job, { model, attention }) {
  return (
    (!model || `/${job.model}/`.includes(`/${model.replace(/^\/|\/$/g, "")}/`)) &&
    (!attention || hasOwnFinding(job) || lacksVerdict(job))
  );
}

export function filterControls(filters, owners, change) {
  const text = (id, label, properties) =>
    labelled(label, element("input", { id, type: "search", value: filters[id] ?? "", ...properties }));
  const choice = (id, label, options) => {
    const value = filters[id] ?? "";
    const all = new Map([["", "Any"], ...options]);
    if (!all.has(value)) all.set(value, value);
    const items = [...all].map(([key, words]) => new Option(words, key, false, key === value));
    return labelled(label, element("select", { id }, items));
  };
  const owner = text("owner", "Owner");
  owner.lastChild.setAttribute("list", owners.id);
  return element(
    "div",
    {
      className: "controls",
      oninput: ({ target }) =>
        change(target.id, target.type === "checkbox" ? (target.checked ? "1" : "") : target.value),
    },
    owner,
    owners,
    text("model", "Model", { placeholder: "folder or file" }),
    choice(
      "status",
      "Status",
      STATUSES.map((status) => [status, status.replace(",", " or ")]),
    ),
    choice("since", "Submitted", Object.entries(AGES)),
    element(
      "label",
      {},
      element("input", { id: "attention", type: "checkbox", checked: Boolean(filters.attention) }),
      "Only what needs attention",
    ),
  );
}

function labelled(label, control) {
  return element("label", {}, label, control);
}
