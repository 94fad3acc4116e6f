// The night's filters: their controls, and what they select.
import { get } from "./api.js";
import { element } from "./dom.js";
import { needsAttention } from "./standing.js";

const STATUSES = ["queued,running", "complete", "decided", "stopped", "invalid", "refused", "failed", "cancelled"];
const AGES = { "12h": "Last 12 hours", "24h": "Last 24 hours", "72h": "Last 3 days", "168h": "Last week" };
const HOUR_MILLIS = 3600000;
const PAGE_JOBS = 1000;

// Returns a page of the jobs that match, and where the next one starts. It looks through all jobs if it has to.
export async function findJobs(filters, stillWanted) {
  const jobs = [];
  let next = filters.after;
  do {
    const listed = await get("jobs", { ...query(filters), after: next, limit: PAGE_JOBS });
    jobs.push(...listed.jobs.filter((job) => !filters.attention || needsAttention(job)));
    next = listed.next;
  } while (filters.attention && next !== null && jobs.length < PAGE_JOBS && stillWanted());
  return { jobs, next };
}

// The server selects by all but the need for attention.
function query({ owner, exact, model, status, since, until }) {
  const hours = /^(\d{1,5})h$/.exec(since)?.[1];
  return {
    [exact ? "owner" : "owner_contains"]: exact ? owner : owner?.trim(),
    model_contains: model?.trim(),
    status,
    until,
    since: hours ? new Date(Date.now() - hours * HOUR_MILLIS).toISOString() : since,
  };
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
  const flag = (id, label) =>
    element("label", {}, element("input", { id, type: "checkbox", checked: Boolean(filters[id]) }), label);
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
    flag("exact", "Exactly this owner"),
    text("model", "Model", { placeholder: "any part" }),
    choice(
      "status",
      "Status",
      STATUSES.map((status) => [status, status.replace(",", " or ")]),
    ),
    choice("since", "Submitted", Object.entries(AGES)),
    flag("attention", "Only what needs attention"),
  );
}

function labelled(label, control) {
  return element("label", {}, label, control);
}
