// One revision: its configurations, counterexamples and warnings.
import { describeVerdict, get, isPending, verdictOf } from "./api.js";
import { duration, element, number, numberCell, table, tile } from "./dom.js";
import { timeline } from "./timeline.js";

export function jobView(root, job, configuration) {
  const path = `jobs/${encodeURIComponent(job)}`;
  return async () => {
    const result = await get(path);
    const failed = result.properties?.filter((property) => !property.holds) ?? [];
    const found = [
      ...(result.configurations?.flatMap((row) => row.counterexamples) ?? result.counterexamples ?? []),
      ...failed.map((property) => property.counterexample),
      result.counterexample,
    ].filter(Boolean);
    root.replaceChildren(
      element("h1", {}, result.model),
      element("p", { className: "quiet" }, `Job ${job}: ${result.status}`),
    );
    if (result.error) root.append(element("pre", { className: "violated" }, result.error));
    if (result.progress)
      root.append(tiles([result.progress.states, "states so far"], [result.progress.frontier, "frontier"]));
    if (result.configurations) root.append(totals(result));
    for (const { name, location, message } of failed) {
      const place = `${location.file}:${location.line}:${location.column}`;
      root.append(element("p", { className: "violated" }, `${place}: ${name} fails: ${message}`));
    }
    if (found.length) root.append(await counterexamples(path, found, configuration));
    if (result.configurations) root.append(element("h2", {}, "Configurations"), configurations(job, result));
    if (result.warnings?.length) {
      root.append(
        element("h2", {}, "Warnings"),
        element(
          "ul",
          {},
          result.warnings.map((line) => element("li", {}, line)),
        ),
      );
    }
    return !isPending(result);
  };
}

function tiles(...counts) {
  return element(
    "div",
    { className: "tiles" },
    counts.filter(([value]) => value !== null).map(([value, label]) => tile(number(value), label)),
  );
}

function totals({ states, edges, work }) {
  const row = tiles([states, "states"], [edges, "edges"], [work.configurations_reused, "configurations reused"]);
  row.append(tile(duration(work.seconds * 1000), "taken"));
  return row;
}

async function counterexamples(path, found, configuration) {
  const stage = element("div");
  const options = found.map((one) => new Option(`${one.configuration}: ${one.invariant ?? one.property ?? "deadlock"}`));
  const choice = element("select", { ariaLabel: "Counterexample" }, options);
  const load = async () => {
    const index = choice.selectedIndex;
    const story = await get(`${path}/timeline?counterexample=${index}`);
    if (index === choice.selectedIndex) stage.replaceChildren(timeline(story));
  };
  choice.selectedIndex = Math.max(
    0,
    found.findIndex((one) => one.configuration === configuration),
  );
  choice.onchange = () => load().catch((failure) => stage.replaceChildren(failure.message));
  await load();
  return element("section", {}, element("h2", {}, "Counterexample ", choice), stage);
}

function configurations(job, result) {
  const rows = result.configurations.map((row) => {
    const badge = { className: `badge ${verdictOf(row)}` };
    const href = `#/jobs/${encodeURIComponent(job)}/${encodeURIComponent(row.name)}`;
    const verdict = row.counterexamples.length ? element("a", { ...badge, href }) : element("span", badge);
    verdict.append(describeVerdict(row));
    const answer = { stored: "reused", none: "" }[row.reuse.source] ?? row.reuse.source;
    return [row.name, numberCell(row.states), numberCell(row.edges), verdict, answer, row.reuse.changed.join(", ")];
  });
  return table(
    "configurations",
    ["Configuration", "States", "Edges", "Verdict", "Answer", "New or changed modules"],
    rows,
  );
}
