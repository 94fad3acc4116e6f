// The statements in which a revision differs from its old model.
import { get, jobPath } from "./api.js";
import { element, list } from "./dom.js";

// A result holds only the first edits, and then this line.
const REST = /^and \d+ more$/;

export function editList(job, { edits, modules }) {
  if (!REST.test(edits.at(-1))) return list(edits);
  const shown = element("div", { className: "scroll short", tabIndex: 0 }, list(edits.slice(0, -1)));
  const problem = element("span", { role: "alert" });
  const more = element("button", { id: "all-edits", onclick: showAll }, `Show all edits (${edits.at(-1).slice(4)})`);

  async function showAll() {
    try {
      shown.replaceChildren(list((await get(`${jobPath(job)}/edits`)).edits));
      more.parentNode.remove();
    } catch (failure) {
      problem.textContent = ` They cannot be shown: ${failure.message}`;
    }
  }
  return [
    modules.length ? element("p", { id: "edited-modules" }, `In ${modules.join(", ")}`) : "",
    shown,
    element("p", {}, more, problem),
  ];
}
