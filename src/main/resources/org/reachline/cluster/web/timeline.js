// Steps through a counterexample, with its cause beside the buttons.
import { element, list, modelTime, number } from "./dom.js";
import { fitColumns, lanes } from "./lanes.js";
import { withoutCause } from "./verdicts.js";

const MOST_SUSPECTS = 3;
const MOST_REASONS = 2;

export function timeline({ title, unit, moments, ending, suspects }, { loop = null, message }, firstStep, onStep) {
  const last = moments.length - 1;
  // The moments begin with the initial state, which the trace does not count.
  const firstRepeated = loop === null ? Infinity : loop + 1;
  const grid = element("div", { className: "scroll tall" });
  const caption = element("p", { id: "caption", ariaLive: "polite" });
  const slider = element("input", {
    type: "range",
    min: 0,
    max: last,
    ariaLabel: "Step",
    oninput: () => draw(slider.valueAsNumber),
    onchange: () => go(slider.valueAsNumber),
  });
  const switches = moments.flatMap(({ switched, action, configuration }, step) =>
    switched ? [new Option(`${number(step)}: ${action}${configuration && ` → ${configuration}`}`, step)] : [],
  );
  const jump = element(
    "select",
    { id: "switches", ariaLabel: "Jump to a switch", onchange: () => go(Number(jump.value)) },
    element("option", { value: "", disabled: true }, "Jump to a switch"),
    switches,
  );
  const button = (id, label, target) =>
    element("button", { id, onclick: () => go(target(slider.valueAsNumber)) }, label);

  function draw(wanted) {
    const current = Math.max(0, Math.min(last, wanted));
    const { time, configuration, action, switched } = moments[current];
    slider.value = current;
    jump.value = switched ? current : "";
    caption.textContent = `Step ${number(current)} of ${number(last)}, time ${modelTime(time, unit)}${configuration && `, in ${configuration}`}: ${action}`;
    grid.replaceChildren(lanes(moments, suspects, { current, firstRepeated, unit }, go));
    fitColumns(grid);
  }

  function go(wanted) {
    draw(wanted);
    onStep(slider.valueAsNumber);
  }

  draw(/^\d+$/.test(firstStep) ? Number(firstStep) : last);
  // How many steps fit is known only once the box is laid out, and changes with the window.
  let drawnWidth = 0;
  new ResizeObserver(() => {
    if (grid.offsetWidth === drawnWidth) return;
    drawnWidth = grid.offsetWidth;
    requestAnimationFrame(() => draw(slider.valueAsNumber));
  }).observe(grid);
  const controls = element(
    "div",
    { className: "controls" },
    button("first", "First", () => 0),
    button("back", "Back", (step) => step - 1),
    button("next", "Next", (step) => step + 1),
    button("last", "Last", () => last),
    loop === null ? "" : button("loop", "Start of the loop", () => firstRepeated),
    slider,
    switches.length ? jump : "",
  );
  return element(
    "div",
    { className: "story" },
    cause(title, message, ending, suspects),
    element("div", {}, controls, caption, grid),
  );
}

// The likeliest modules are spelled out, and the others are one click away.
function cause(title, message, ending, suspects) {
  const stuck = suspects.filter(({ reasons }) => reasons.length);
  // Marking every module would tell nothing.
  const telling = !suspects.every((suspect) => suspect.cause);
  const line = (suspect, most) => [
    element("b", {}, suspect.module),
    `: ${suspect.reasons.slice(0, most).join("; ")}`,
    ...(telling && suspect.cause ? [" ", element("span", { className: "badge violated cause" }, "likely cause")] : []),
  ];
  const lines = (some, most) => list(some.map((suspect) => line(suspect, most)));
  const namesCause = ending.some((text) => text.endsWith("<- likely cause"));
  const shortened = stuck.length > MOST_SUSPECTS || stuck.some(({ reasons }) => reasons.length > MOST_REASONS);
  return element(
    "div",
    { id: "ending" },
    element("h3", {}, title),
    message && !stuck.length ? element("p", { id: "message" }, namesCause ? withoutCause(message) : message) : "",
    stuck.length ? lines(stuck.slice(0, MOST_SUSPECTS), MOST_REASONS) : list(ending),
    shortened
      ? element(
          "details",
          {},
          element("summary", {}, `All that ${number(stuck.length)} modules wait for`),
          lines(stuck),
        )
      : "",
  );
}
