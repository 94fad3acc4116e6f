// Chooses one of a result's findings, and shows its counterexample.
import { jobAddress, remember } from "./address.js";
import { get, jobPath, PermanentError, REFRESH_MILLIS } from "./api.js";
import { element } from "./dom.js";
import { timeline } from "./timeline.js";
import {
  age,
  findingLinks,
  findingName,
  judgeOfResult,
  ofWholeModel,
  propertyFailures,
  someNames,
  undecidedName,
  urgency,
  withStates,
} from "./verdicts.js";

const MOST_LINKS = 12;

// Shows what the address asks for, or says why not. Only an address that asks for nothing gets the first finding.
export function counterexamples(job, result, asked) {
  const findings = findingsOf(result);
  const stage = element("div");
  const options = [...findings.keys()].map((name) => new Option(age(name, result.against) + name, name));
  const choice = element(
    "select",
    { id: "finding", ariaLabel: "Counterexample", onchange: () => show(choice.value) },
    options,
  );
  const title = witnessOf(result) ? "Trace " : "Counterexample ";
  const section = element("section", {}, findings.size ? element("h2", {}, title, choice) : "", stage);
  const say = (...text) => stage.replaceChildren(element("p", { id: "remark" }, ...text));

  async function show(finding, step) {
    prompt.remove();
    choice.value = finding;
    remember(jobAddress(job, { finding, step }));
    const trace = findings.get(finding);
    const message = propertyFailures(result).find((one) => one.finding === finding)?.message;
    if (!trace) return say(`No path to show: ${message ?? "the job ended before it had one"}.`);
    if (trace.trace_left_out) return say(`${message ?? finding}; ${trace.trace_left_out}.`);
    stage.replaceChildren(element("p", { className: "quiet" }, "Replaying…"));
    try {
      // A name can be too long for a request.
      const counterexample = tracesOf(result).indexOf(trace);
      const story = await get(`${jobPath(job)}/timeline`, { counterexample });
      const onStep = (current) => remember(jobAddress(job, { finding, step: current }));
      if (choice.value !== finding) return;
      if (trace === witnessOf(result)) story.title = "A state that satisfies the query";
      stage.replaceChildren(timeline(story, { loop: trace.loop, message }, step, onStep));
      if (finding === asked.finding) section.scrollIntoView();
    } catch (failure) {
      if (choice.value !== finding) return;
      say(`The counterexample cannot be shown: ${failure.message}`);
      if (!(failure instanceof PermanentError))
        setTimeout(() => stage.isConnected && choice.value === finding && show(finding, step), REFRESH_MILLIS);
    }
  }

  // It stands only until a counterexample is shown.
  const prompt = element("option", { value: "", disabled: true, selected: true }, "Choose one");
  choice.prepend(prompt);
  if (asked.finding !== undefined) {
    const finding = findings.has(asked.finding) ? asked.finding : firstOfRule(asked.finding, findings, result);
    if (finding) show(finding, asked.step);
    else say(`This revision has no finding called ${asked.finding}.`);
  } else if (asked.configuration !== undefined) {
    const row = result.configurations?.find(({ name }) => name === asked.configuration);
    const { finding, words } = row ? judgeOfResult(result)(row) : {};
    if (finding) show(finding);
    else if (row) say(`${row.name}: ${words}${withStates(row)}. `, ...besides(job, result));
    else say(`This revision has no verdict on a configuration called ${asked.configuration}.`);
  } else if (findings.size) {
    show(options[0].value);
  }
  return section;
}

// A property's name alone, or "deadlock", stands for its first failure.
function firstOfRule(rule, findings, result) {
  const properties = new Map(propertyFailures(result).map(({ finding, name }) => [finding, name]));
  return [...findings].find(([name, trace]) => (properties.get(name) ?? trace.property ?? trace.kind) === rule)?.[0];
}

function besides(job, result) {
  const failures = propertyFailures(result).map(({ finding }) => finding);
  const whole = ofWholeModel(failures, result.configurations);
  const open = result.undecided?.map(undecidedName) ?? [];
  const nothing = result.left_out ? "The rest of it was not checked." : "Nothing was found in it.";
  return [
    ...(whole.length ? ["See how it fails: ", findingLinks(job, whole, MOST_LINKS)] : [nothing]),
    open.length ? ` Left undecided: ${someNames(open)}.` : "",
  ];
}

// Returns all counterexamples in the order in which the API counts them, with the paths to planned ends and a query's.
function tracesOf(result) {
  const traces = result.configurations?.flatMap((row) => row.counterexamples) ?? result.counterexamples;
  const ofProperties = propertyFailures(result).map(({ counterexample }) => counterexample);
  return [...(traces ?? [result.counterexample]), ...ofProperties, witnessOf(result)].filter(Boolean);
}

// Returns the path to a state that satisfies a query.
function witnessOf({ properties }) {
  return properties?.find(({ name, holds }) => name === "query" && holds)?.counterexample;
}

// Returns each finding's counterexample by its name, the new ones first, and of those the ones with a path.
function findingsOf(result) {
  const ofRow = (row) => row.counterexamples.filter(({ kind }) => kind !== "deadlock" || !row.deadlock_allowed);
  const traces = result.configurations?.flatMap(ofRow) ?? result.counterexamples ?? [result.counterexample];
  const all = [
    ...(witnessOf(result) ? [["query", witnessOf(result)]] : []),
    ...traces.filter(Boolean).map((trace) => [findingName(trace), trace]),
    ...propertyFailures(result).map(({ finding, counterexample }) => [finding, counterexample]),
  ];
  const named = new Set(all.map(([name]) => name));
  all.push(...(result.verdicts?.findings ?? []).filter((name) => !named.has(name)).map((name) => [name]));
  const rank = ([name, trace]) => -2 * urgency(name, result.against) + (trace ? 0 : 1);
  return new Map(all.sort((a, b) => rank(a) - rank(b)));
}
