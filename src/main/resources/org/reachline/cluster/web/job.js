// One revision: what is new in it, its counterexamples, its configurations and its warnings.
import { activityOf } from "./activity.js";
import { jobAddress } from "./address.js";
import { cancel, get, jobPath } from "./api.js";
import { counterexamples } from "./counterexamples.js";
import {
  count,
  date,
  duration,
  element,
  list,
  modelTime,
  number,
  numberCell,
  redraw,
  rowHeading,
  setTitle,
  table,
  tile,
} from "./dom.js";
import { editList } from "./edits.js";
import { query } from "./query.js";
import { givenOptions, optionsLine } from "./questions.js";
import { fullHeadline, growth, isQuery, notSought } from "./standing.js";
import {
  age,
  findingLinks,
  isPending,
  judgeOfResult,
  needsALook,
  propertyFailures,
  statesIn,
  undecidedName,
  withoutCause,
} from "./verdicts.js";

const MOST_LINKS = 12;
const ONLY_A_PART = "Only a part of this model was checked. What --only left out is listed below, and may fail.";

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

  let listed;
  return async () => {
    const result = await get(jobPath(job));
    if (!listed || isPending(listed) || (result.against && !listed.against))
      listed = (await get("jobs", { job })).jobs[0];
    const asksQuery = listed && isQuery(listed);
    if (root.isConnected) setTitle([result.model, ...givenOptions(listed)].join(" "));
    redraw(
      heading,
      element("h1", {}, element("bdi", {}, result.model)),
      optionsLine(listed),
      listed && !asksQuery ? overall(listed) : "",
      listed
        ? element(
            "p",
            { id: "submitter" },
            "By ",
            element("bdi", {}, listed.owner),
            `, ${date(listed.submitted_millis)}`,
          )
        : "",
      element(
        "p",
        { className: "quiet", id: "status" },
        `Job ${job}: ${result.status === "decided" && result.undecided?.length ? "ended" : result.status}`,
        totals(result),
        cpuTime(listed),
      ),
      asksQuery ? query(listed.questions?.query ?? "", result) : "",
      result.error ? element("pre", { className: "violated" }, result.error) : "",
      result.left_out ? element("p", { id: "partial" }, element("strong", {}, ONLY_A_PART)) : "",
      listed?.old_model
        ? element("p", { id: "old-model" }, "Compared with ", element("bdi", {}, listed.old_model))
        : "",
      result.against ? comparison(job, result.against, listed?.judgement) : "",
      isPending(result) && listed?.activity ? activityOf(listed) : "",
      result.progress ? progress(result.progress) : "",
      verdictsSoFar(job, result, choice.finding),
    );
    pending.hidden = !isPending(result);
    if (isPending(result)) return false;
    if (asksQuery) {
      const answer = result.properties?.find(({ name }) => name === "query");
      const finding = choice.finding ?? (answer && (!answer.holds || answer.counterexample) ? "query" : undefined);
      if (finding) details.replaceChildren(counterexamples(job, result, { ...choice, finding }));
      return true;
    }
    details.replaceChildren(
      counterexamples(job, result, choice),
      ...section("Undecided", result.undecided, () => undecided(job, result)),
      ...section("Properties", result.properties, () => properties(job, result)),
      ...section("Configurations", result.configurations, () => configurations(job, result)),
      ...section("Configurations left out", result.left_out?.configurations, list),
      ...section("Requirements left out", result.left_out?.requirements, list),
      ...section("Warnings that only a count can settle", result.unjudged_warnings, () =>
        list(result.unjudged_warnings),
      ),
      ...section("Warnings", result.warnings, () => list(result.warnings.map(warning))),
    );
    return true;
  };
}

function overall(job) {
  const { mood, words } = fullHeadline(job);
  return element("p", { id: "verdict" }, element("span", { className: `doubt ${mood}` }, words));
}

// A long list scrolls in its box, so that the sections below it stay within reach.
function section(title, items, content) {
  if (!items?.length) return [];
  return [element("h2", {}, title), element("div", { className: "scroll tall", tabIndex: 0 }, content(items))];
}

function totals({ status, states, edges, work, left_out, configurations }) {
  if (status === "decided") return ` without a count, ${duration(work.seconds * 1000)}`;
  if (states === undefined) return "";
  const all = [count(states, "state"), ...(edges === null ? [] : [count(edges, "edge")])].join(", ");
  const counts = left_out?.configurations.length
    ? `${count(statesIn(configurations), "state")} in what --only selects (the whole model has ${all})`
    : all;
  return `, ${counts}, ${count(work.configurations_reused, "configuration")} reused, ${duration(work.seconds * 1000)}`;
}

function cpuTime(job) {
  return job?.cost && !isPending(job) ? `, ${duration(job.cost.cpu_millis)} of processor time` : "";
}

function progress({ states, zones = 0, frontier, judging }) {
  return element(
    "div",
    { className: "tiles" },
    zones && states === zones ? "" : tile(number(BigInt(states) - BigInt(zones)), "states so far"),
    zones ? tile(number(zones), "zones so far") : "",
    tile(number(frontier), "frontier"),
    judging ? tile(`${judging.number} of ${judging.total}`, `judging ${judging.property ?? "a property"}`) : "",
  );
}

// What a job has shown while it runs, which stays if it ends without a verdict on everything.
function verdictsSoFar(job, result, chosen) {
  const verdicts = result.progress?.verdicts ?? result.verdicts;
  if (!verdicts) return "";
  const { passed, open, failed, findings } = verdicts;
  const later = `The counterexample${findings.includes(chosen) ? ` of ${chosen} is` : "s are"} shown once the job has ended or is cancelled.`;
  return element(
    "div",
    { id: "so-far" },
    element(
      "div",
      { className: "tiles" },
      tile(number(passed), `verdicts hold, ${number(open)} are open`),
      failed ? tile(number(failed), "failed", "deadlock") : "",
    ),
    failed ? findingLinks(job, findings, Infinity, "deadlock", failed) : "",
    failed && isPending(result) ? element("p", { className: "quiet" }, later) : "",
  );
}

function comparison(job, against, judgement) {
  const unsure = judgement?.verdict === "unsure" && judgement.reason;
  const nothing = judgement?.verdict === "nothing_new" ? "no finding" : "";
  const accepted = (against.accepted ?? []).flatMap(({ changes }) => changes);
  const entries = [
    ["Unsure", unsure && element("span", { className: "doubt violated" }, unsure)],
    [against.error ? "Perhaps new" : "New", against.new.length ? findingLinks(job, against.new, MOST_LINKS) : nothing],
    ["Checks less", against.weakened?.length && list(against.weakened)],
    ["Accepted", accepted.length && list(accepted)],
    ["New warnings", against.new_warnings?.length && list(against.new_warnings.map(warning))],
    ["Grown", against.grown?.length && list(against.grown.map(growth))],
    ["Edited", against.edits.length ? editList(job, against) : !against.error && "nothing that changes the meaning"],
    ["Fixed", against.fixed.join(", ")],
    ["Unchecked", notSought(against).join(", ")],
    ["Line changed", against.line_changed?.length && findingLinks(job, against.line_changed, MOST_LINKS, "violated")],
    ["Known", against.known.length ? `${number(against.known.length)} that the old model has too` : ""],
    ["Old model", against.error && `no verdict, ${against.error}`],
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
  return [element("span", { className: "quiet" }, line ? `${file}:${line}:${column}: ` : file && `${file}: `), message];
}

function verdictBadge(job, { kind, words, finding }) {
  const className = `badge ${kind}`;
  return finding
    ? element("a", { className, href: jobAddress(job, { finding }) }, words)
    : element("span", { className }, words);
}

function properties(job, result) {
  const formerValue = ({ name, configuration }) =>
    result.against?.grown?.find((one) => one.name === name && one.configuration === configuration)?.from;
  const holding = (property) => {
    const { name, configuration, value, least, at_most, at_least, proved_by, unit } = property;
    const former = formerValue(property);
    const words = `holds${configuration ? ` in ${configuration}` : ""}`;
    return [
      rowHeading(name),
      verdictBadge(
        job,
        former === undefined ? { kind: "ok", words } : { kind: "violated", words: `${words}, but has grown` },
      ),
      [
        at_most === undefined ? valueWords(value, former, unit) : `at most ${modelTime(at_most, unit)}`,
        least !== undefined && `least ${modelTime(least, unit)}`,
        at_least !== undefined && `at least ${modelTime(at_least, unit)}`,
        proved_by && `decided by: ${proved_by}`,
      ]
        .filter(Boolean)
        .join(", "),
    ];
  };
  const failed = (failure) => {
    const { name, finding, configuration, value, unit } = failure;
    const kind = needsALook(finding, result.against) ? "deadlock" : "known";
    const words = `${age(finding, result.against)}fails${configuration ? ` in ${configuration}` : ""}`;
    return [
      rowHeading(name),
      verdictBadge(job, { kind, words, finding }),
      element(
        "span",
        {},
        warning(failure.counterexample ? { ...failure, message: withoutCause(failure.message) } : failure),
        value === undefined ? "" : ` (${valueWords(value, formerValue(failure), unit)})`,
      ),
    ];
  };
  const rows = [
    ...propertyFailures(result).map(failed),
    ...result.properties.filter(({ holds }) => holds).map(holding),
  ];
  return table("properties", ["Property", "Verdict", ""], rows);
}

function valueWords(value, former, unit) {
  if (former === undefined) return value === undefined ? "" : `value ${modelTime(value, unit)}`;
  return `${value === undefined ? "no bound" : `value ${modelTime(value, unit)}`}, was ${modelTime(former, unit)}`;
}

function undecided(job, result) {
  const rows = result.undecided.map((open) => [
    rowHeading(undecidedName(open)),
    verdictBadge(job, { kind: "undecided", words: "undecided" }),
    warning(open),
  ]);
  return table("properties open", ["Property", "Verdict", ""], rows);
}

function configurations(job, result) {
  const judge = judgeOfResult(result);
  const rows = result.configurations.map((row) => [
    rowHeading(row.name),
    verdictBadge(job, judge(row)),
    numberCell(row.states ?? null),
    numberCell(row.edges ?? null),
    { stored: "reused", none: "" }[row.reuse.source] ?? row.reuse.source,
  ]);
  return table("configurations", ["Configuration", "Verdict", "States", "Edges", "Answer"], rows);
}
