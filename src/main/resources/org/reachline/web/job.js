// One revision: what is new in it, its counterexamples, its configurations and its warnings.
import { jobAddress } from "./address.js";
import { cancel, get, jobPath } from "./api.js";
import { counterexamples } from "./counterexamples.js";
import { count, duration, element, list, number, numberCell, redraw, rowHeading, table, tile } from "./dom.js";
import { findingLinks, isPending, judge } from "./verdicts.js";

const MOST_LINKS = 12;

export function jobView(root, job, choice) {
  const notice = element("p", { role: "alert" });
  const stop = element("button", { id: "cancel", onclick: cancelJob }, "Cancel this job");

  async function cancelJob() {
    if (!confirm("Cancel this job?")) return;
    await cancel(job).then(
      () => (notice.textContent = ""),
      (failure) => (notice.textContent = `Not cancelled: ${failure.message}`),
    );
  }

  const heading = element("div");
  const pending = element("div", { hidden: true }, stop, notice);
  const details = element("div");
  root.append(heading, pending, details);

  return async () => {
    const result = await get(jobPath(job));
    redraw(
      heading,
      element("h1", {}, element("bdi", {}, result.model)),
      element("p", { className: "quiet", id: "status" }, `Job ${job}: ${result.status}`, totals(result)),
      result.error ? element("pre", { className: "violated" }, result.error) : "",
      result.against ? comparison(job, result.against) : "",
      result.progress ? progress(result.progress) : "",
    );
    pending.hidden = !isPending(result);
    if (isPending(result)) return false;
    details.replaceChildren(
      counterexamples(job, result, choice),
      ...section("Properties", result.properties, () => properties(job, result)),
      ...section("Configurations", result.configurations, () => configurations(job, result)),
      ...section("Warnings", result.warnings, () => list(result.warnings.map(warning))),
    );
    return true;
  };
}

function section(title, items, content) {
  return items?.length ? [element("h2", {}, title), element("div", { className: "scroll" }, content())] : [];
}

function totals({ states, edges, work }) {
  if (states === undefined) return "";
  const counts = [count(states, "state"), ...(edges === null ? [] : [count(edges, "edge")])];
  return `, ${counts.join(", ")}, ${count(work.configurations_reused, "configuration")} reused, ${duration(work.seconds * 1000)}`;
}

function progress({ states, frontier }) {
  return element(
    "div",
    { className: "tiles" },
    tile(number(states), "states so far"),
    tile(number(frontier), "frontier"),
  );
}

function comparison(job, against) {
  const entries = [
    ["New", against.new.length ? findingLinks(job, against.new, MOST_LINKS) : "nothing"],
    ["Edited", list(against.edits.length ? against.edits : ["nothing that changes the meaning"])],
    ["Fixed", against.fixed.join(", ")],
    ["Known", against.known.length ? `${number(against.known.length)} that the old model has too` : ""],
    ["Old model", against.error],
  ];
  return element(
    "dl",
    { id: "against" },
    entries
      .filter(([, value]) => value)
      .flatMap(([term, value]) => [element("dt", {}, term), element("dd", {}, value)]),
  );
}

function warning({ location: { file, line, column }, message }) {
  return [element("span", { className: "quiet" }, line ? `${file}:${line}:${column}: ` : `${file}: `), message];
}

function verdictBadge(job, { kind, words, finding }) {
  const className = `badge ${kind}`;
  return finding
    ? element("a", { className, href: jobAddress(job, { finding }) }, words)
    : element("span", { className }, words);
}

function properties(job, result) {
  const rows = result.properties.map(({ name, holds, value, location, message }) => {
    const known = result.against?.known.includes(name);
    const failure = {
      kind: known ? "known" : "deadlock",
      words: known ? "known: does not hold" : "does not hold",
      finding: name,
    };
    const verdict = holds ? { kind: "ok", words: "holds" } : failure;
    return [
      rowHeading(name),
      verdictBadge(job, verdict),
      message ? warning({ location, message }) : value === undefined || value === null ? "" : number(value),
    ];
  });
  return table("properties", ["Property", "Verdict", ""], rows);
}

function configurations(job, result) {
  const rows = result.configurations.map((row) => [
    rowHeading(row.name),
    verdictBadge(job, judge(row, result.against)),
    numberCell(row.states),
    numberCell(row.edges),
    { stored: "reused", none: "" }[row.reuse.source] ?? row.reuse.source,
  ]);
  return table("configurations", ["Configuration", "Verdict", "States", "Edges", "Answer"], rows);
}
