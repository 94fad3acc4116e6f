// Steps through a counterexample: a lane for each module, a column for each step.
import { element, number, table } from "./dom.js";

const COLUMNS = 8;

export function timeline({ title, moments, ending }) {
  const last = moments.length - 1;
  const lanes = laneOrder(moments);
  const grid = element("div", { className: "scroll" });
  const caption = element("p", { id: "caption", ariaLive: "polite" });
  const reasons = element("div", { id: "ending" }, element("h3", {}, "In the last state"));
  reasons.append(
    element(
      "ul",
      {},
      ending.map((line) => element("li", {}, line)),
    ),
  );
  const slider = element("input", {
    type: "range",
    min: 0,
    max: last,
    ariaLabel: "Step",
    oninput: () => go(slider.valueAsNumber),
  });
  const button = (id, label, target) =>
    element("button", { id, onclick: () => go(target(slider.valueAsNumber)) }, label);

  function go(wanted) {
    const current = Math.max(0, Math.min(last, wanted));
    const { time, configuration, action } = moments[current];
    slider.value = current;
    caption.textContent = `Step ${number(current)} of ${number(last)}, time ${number(time)}, in ${configuration}: ${action}`;
    const first = Math.max(0, Math.min(current - COLUMNS / 2, moments.length - COLUMNS));
    grid.replaceChildren(columns(moments, lanes, first, current, go));
    reasons.className = current === last ? "" : "quiet";
  }

  go(last);
  const controls = [
    button("first", "First", () => 0),
    button("back", "Back", (step) => step - 1),
    button("next", "Next", (step) => step + 1),
    button("last", "Last", () => last),
  ];
  return element(
    "div",
    {},
    element("h3", {}, title),
    element("div", { className: "controls" }, controls, slider),
    caption,
    grid,
    reasons,
  );
}

// Modules that never fire go last.
function laneOrder(moments) {
  const fires = new Map();
  for (const moment of moments) {
    for (const [module, activity] of Object.entries(moment.modules))
      fires.set(module, fires.get(module) || activity.fired.length > 0);
  }
  return [...fires.keys()].sort((a, b) => fires.get(b) - fires.get(a) || a.localeCompare(b, "en", { numeric: true }));
}

function columns(moments, lanes, first, current, go) {
  const markings = new Map(lanes.map((module) => [module, new Map()]));
  const rows = lanes.map((module) => [element("th", { scope: "row" }, module)]);
  const headings = ["Module"];
  moments.slice(0, first + COLUMNS).forEach((moment, step) => {
    const activities = new Map(Object.entries(moment.modules));
    for (const [module, activity] of activities) apply(activity, markings.get(module));
    if (step < first) return;
    const switched = moment.action.startsWith("switch ") ? `${moment.action} → ${moment.configuration}` : "";
    headings.push([
      element("small", {}, `step ${number(step)}`),
      `t = ${number(moment.time)}`,
      element("small", { className: "fired" }, switched),
    ]);
    const place = step === current ? "current" : step > current ? "later" : "";
    for (const [lane, module] of lanes.entries()) {
      rows[lane].push(cell(activities.get(module), markings.get(module), place, () => go(step)));
    }
  });
  return table("timeline", headings, rows);
}

function apply(activity, marking) {
  for (const [place, tokens] of Object.entries(activity.tokens)) {
    if (tokens === 0) marking.delete(place);
    else marking.set(place, tokens);
  }
}

function cell(activity, marking, place, onclick) {
  const tokens = [...marking].map(([name, count]) => (count === 1 ? name : `${count}×${name}`)).join(", ");
  return element(
    "td",
    { className: `${place} ${activity ? "active" : "quiet"}`, onclick },
    element("small", { className: "fired" }, activity?.fired.length ? `▸ ${activity.fired.join(", ")}` : ""),
    tokens || "–",
  );
}
