// Chooses one of a result's findings, and shows its counterexample.
import { jobAddress, remember } from "./address.js";
import { get, jobPath } from "./api.js";
import { count, element } from "./dom.js";
import { timeline } from "./timeline.js";
import { findingName, judge } from "./verdicts.js";

// Shows what the address asks for, or says why not. Only an address that asks for nothing gets the first finding.
export function counterexamples(job, result, asked) {
  const findings = findingsOf(result);
  const stage = element("div");
  const age = (name) => (result.against ? (result.against.new.includes(name) ? "new: " : "known: ") : "");
  const options = [...findings.keys()].map((name) => new Option(age(name) + name, name));
  const choice = element(
    "select",
    { id: "finding", ariaLabel: "Counterexample", onchange: () => show(choice.value) },
    options,
  );
  const say = (text) => stage.replaceChildren(element("p", { id: "remark" }, text));

  async function show(finding, step) {
    choice.value = finding;
    remember(jobAddress(job, { finding, step }));
    if (!findings.get(finding))
      return say(`${finding} does not hold, and has no counterexample. See the properties below.`);
    stage.replaceChildren(element("p", { className: "quiet" }, "Replaying…"));
    try {
      const story = await get(`${jobPath(job)}/timeline`, { finding });
      const onStep = (current) => remember(jobAddress(job, { finding, step: current }));
      if (choice.value === finding)
        stage.replaceChildren(timeline(story, findings.get(finding).loop ?? null, step, onStep));
    } catch (failure) {
      if (choice.value === finding) say(`The counterexample cannot be shown: ${failure.message}`);
    }
  }

  choice.selectedIndex = -1;
  if (asked.finding !== undefined) {
    if (findings.has(asked.finding)) show(asked.finding, asked.step);
    else say(`This revision has no finding called ${asked.finding}.`);
  } else if (asked.configuration !== undefined) {
    const row = result.configurations?.find(({ name }) => name === asked.configuration);
    const { finding, words } = row ? judge(row, result.against) : {};
    if (finding) show(finding);
    else if (row) say(`${row.name}: ${words}, ${count(row.states, "state")}. Nothing was found in it.`);
    else say(`This revision has no verdict on a configuration called ${asked.configuration}.`);
  } else if (findings.size && (!result.against || result.against.new.length)) {
    show(options[0].value);
  }
  return element("section", {}, findings.size ? element("h2", {}, "Counterexample ", choice) : "", stage);
}

// Returns each finding's counterexample by its name, the new ones first.
function findingsOf(result) {
  const traces = result.configurations?.flatMap((row) => row.counterexamples) ??
    result.counterexamples ?? [result.counterexample];
  const all = [
    ...traces.filter(Boolean).map((trace) => [findingName(trace), trace]),
    ...(result.properties ?? [])
      .filter(({ holds }) => !holds)
      .map(({ name, counterexample }) => [name, counterexample]),
  ];
  const fresh = new Set(result.against?.new);
  return new Map(all.sort(([a], [b]) => fresh.has(b) - fresh.has(a)));
}
