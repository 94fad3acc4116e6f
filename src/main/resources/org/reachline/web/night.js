// The night at a glance: how far it has come, and every revision's verdict in every configuration.
import { describeVerdict, get, isPending, VERDICTS, verdictOf } from "./api.js";
import { duration, element, number, numberCell, table, tile } from "./dom.js";

const MOST_JOBS = 1000;
const MOST_COLUMNS = 120;

export function nightView(root) {
  const summary = element("section");
  const matrix = element("div");
  const search = element("input", { type: "search", placeholder: "Filter by model or owner", oninput: drawMatrix });
  const findingsOnly = element("input", { type: "checkbox", onchange: drawMatrix });
  const legend = Object.entries(VERDICTS).map(([kind, { sign, words }]) =>
    element("span", {}, element("span", { className: `mark ${kind}` }, sign), words),
  );
  root.append(
    summary,
    element(
      "div",
      { className: "controls" },
      search,
      element("label", {}, findingsOnly, "Only what needs attention"),
      legend,
    ),
    matrix,
  );
  let jobs = [];
  let drawn = "";
  let previous = null;

  function drawMatrix() {
    const wanted = jobs
      .filter((job) => `${job.model} ${job.owner}`.toLowerCase().includes(search.value.toLowerCase()))
      .filter((job) => !findingsOnly.checked || hasFinding(job) || lacksVerdict(job));
    const empty = jobs.length ? "No revision matches." : "No jobs yet. Submit a model with reachline submit.";
    matrix.replaceChildren(wanted.length ? verdictTable(wanted) : element("p", {}, empty));
  }

  return async () => {
    const [listed, status] = await Promise.all([get(`jobs?limit=${MOST_JOBS}`), get("status")]);
    jobs = listed.jobs;
    const now = { states: status.progress.states, millis: performance.now() };
    const rate = previous
      ? Math.max(0, ((now.states - previous.states) * 1000) / (now.millis - previous.millis))
      : null;
    previous = now;
    summary.replaceChildren(...progress(jobs, status, rate));
    const state = jobs.map((job) => `${job.job} ${job.status} ${job.progress.states}`).join() || "none";
    if (state !== drawn) drawMatrix();
    drawn = state;
  };
}

function hasFinding(job) {
  return job.status === "stopped" || job.verdicts.some((verdict) => verdict.deadlock || verdict.violated.length > 0);
}

function lacksVerdict(job) {
  return !isPending(job) && job.status !== "complete" && job.status !== "stopped";
}

function progress(jobs, { backlog, nodes }, rate) {
  const ended = jobs.filter((job) => !isPending(job));
  const findings = ended.filter(hasFinding).length;
  const unanswered = ended.filter(lacksVerdict).length;
  return [
    element("h1", {}, `${number(ended.length)} of ${number(jobs.length)} revisions done`),
    element("progress", { max: Math.max(1, jobs.length), value: ended.length }),
    element(
      "div",
      { className: "tiles" },
      tile(number(ended.length - findings - unanswered), "ok", "ok"),
      tile(number(findings), "with findings", findings ? "deadlock" : ""),
      tile(number(unanswered), "without a verdict", unanswered ? "violated" : ""),
      tile(number(backlog.running_jobs), "running"),
      tile(number(backlog.queued_jobs), "queued"),
      tile(rate === null ? "–" : number(Math.round(rate)), "states/s"),
      tile(number(nodes.length), "nodes"),
    ),
  ];
}

function verdictTable(jobs) {
  const all = [...new Set(jobs.flatMap((job) => job.verdicts.map((verdict) => verdict.name)))];
  const names = all.slice(0, MOST_COLUMNS);
  const headings = names.map((name) => element("span", { className: "upright", title: name }, name));
  if (all.length > names.length)
    headings.push(element("span", { className: "upright" }, `and ${all.length - names.length} more`));
  return table(
    "matrix",
    ["Revision", "Owner", "Status", "States", "Time", ...headings],
    jobs.map((job) => row(job, names)),
  );
}

function row(job, names) {
  const address = `#/jobs/${encodeURIComponent(job.job)}`;
  const verdicts = new Map(job.verdicts.map((verdict) => [verdict.name, verdict]));
  const states = job.verdicts.reduce((sum, verdict) => sum + BigInt(verdict.states), 0n);
  const mood = hasFinding(job) ? "deadlock" : lacksVerdict(job) ? "violated" : isPending(job) ? "unentered" : "ok";
  const word = job.status !== "complete" ? job.status : hasFinding(job) ? "findings" : "ok";
  return [
    element("a", { href: address, className: "name", title: job.model }, element("bdi", {}, job.model)),
    job.owner,
    element("span", { className: `badge ${mood}` }, word),
    numberCell(isPending(job) ? job.progress.states : states || null),
    element("td", { className: "number" }, isPending(job) ? "" : duration(job.ended_millis - job.submitted_millis)),
    ...names.map((name) =>
      element("td", { className: "verdict" }, verdicts.has(name) ? mark(address, verdicts.get(name)) : ""),
    ),
  ];
}

function mark(address, verdict) {
  const kind = verdictOf(verdict);
  const title = `${verdict.name}: ${describeVerdict(verdict)}, ${number(verdict.states)} states`;
  const href = `${address}/${encodeURIComponent(verdict.name)}`;
  return element("a", { className: `mark ${kind}`, href, title, ariaLabel: title }, VERDICTS[kind].sign);
}
