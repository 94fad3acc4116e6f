// The steps around the current one: a lane for each module, a column for each step.
import { element, modelTime, number, rowHeading, table } from "./dom.js";

const COLUMNS = 7;

export function lanes(moments, suspects, { current, firstRepeated, unit }, go) {
  const { first, end } = stepsAround(moments, current);
  const markings = new Map();
  const columns = [];
  for (let step = 0; step < end; step++) {
    const activities = new Map(Object.entries(moments[step].modules));
    for (const [module, activity] of activities) apply(activity, markings, module);
    if (step >= first)
      columns.push({ step, repeats: step >= firstRepeated, activities, tokens: new Map([...markings].map(describe)) });
  }
  const shown = [...markings.keys()].filter((module) =>
    columns.some(({ activities, tokens }) => tokens.get(module) || activities.get(module)?.fired.length),
  );
  const ranks = new Map(suspects.map(({ module }, rank) => [module, rank]));
  const rank = (module) => ranks.get(module) ?? ranks.size;
  shown.sort((a, b) => rank(a) - rank(b) || a.localeCompare(b, "en", { numeric: true }));
  const headings = columns.map(({ step, repeats }) => [
    element("small", {}, `step ${number(step)}${repeats ? ", repeats" : ""}`),
    `t = ${modelTime(moments[step].time, unit)}`,
  ]);
  const rows = shown.map((module) => [
    rowHeading(module),
    ...columns.map((column) => cell(column, module, current, go)),
  ]);
  return table("timeline", ["Module", ...headings], rows);
}

// Drops the steps that are furthest from the current one until the others fit their box, so that none is cut.
export function fitColumns(box) {
  const rows = [...box.querySelectorAll("tr")];
  const steps = () => rows[0].cells.length - 1;
  while (box.scrollWidth > box.clientWidth && steps() > 1 && box.querySelector(".current")) {
    const current = box.querySelector(".current").cellIndex;
    const furthest = current - 1 > steps() - current ? 1 : steps();
    for (const row of rows) row.deleteCell(furthest);
  }
}

// The columns stay between two switches, since the modules on the other side are different ones.
function stepsAround(moments, current) {
  let first = current;
  let end = current + 1;
  const growBack = (most) => {
    while (end - first < most && first > 0 && !moments[first].switched) first--;
  };
  growBack(Math.ceil(COLUMNS / 2));
  while (end - first < COLUMNS && end < moments.length && !moments[end].switched) end++;
  growBack(COLUMNS);
  return { first, end };
}

function apply(activity, markings, module) {
  if (!markings.has(module)) markings.set(module, new Map());
  for (const [place, tokens] of Object.entries(activity.tokens)) {
    if (tokens === 0) markings.get(module).delete(place);
    else markings.get(module).set(place, tokens);
  }
}

function describe([module, marking]) {
  return [module, [...marking].map(([name, count]) => (count === 1 ? name : `${count}×${name}`)).join(", ")];
}

function cell({ step, repeats, activities, tokens }, module, current, go) {
  const activity = activities.get(module);
  const place = step === current ? "current" : step > current ? "later" : "";
  return element(
    "td",
    { className: `${place} ${activity ? "active" : "quiet"}${repeats ? " repeated" : ""}`, onclick: () => go(step) },
    element("small", { className: "fired" }, activity?.fired.length ? `▸ ${activity.fired.join(", ")}` : ""),
    tokens.get(module) || "–",
  );
}
