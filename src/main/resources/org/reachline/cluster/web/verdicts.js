// Names the verdicts and findings in the API's answers.
import { jobAddress } from "./address.js";
import { count, element, number } from "./dom.js";

const MOST_NAMES = 5;

export const VERDICTS = {
  ok: { sign: "✓", words: "ok" },
  partial: { sign: "½", words: "ok in what --only selects" },
  deadlock: { sign: "D", words: "deadlock" },
  violated: { sign: "I", words: "invariant violated" },
  property: { sign: "P", words: "property fails" },
  whole: { sign: "M", words: "the model as a whole fails" },
  undecided: { sign: "?", words: "undecided" },
  known: { sign: "D", words: "known from the old model" },
  unentered: { sign: "·", words: "never entered" },
};

export function isPending(job) {
  return job.status === "queued" || job.status === "running";
}

// Whether a listed job was confined by --only, and so passes no configuration as a whole.
export function isPartial(job) {
  return job.questions?.only?.length > 0;
}

export function findingName({ kind, configuration, invariant, property, subject }) {
  if (kind === "invariant") return `${configuration}.${invariant}`;
  return [kind === "deadlock" ? kind : property, subject, configuration && `in ${configuration}`]
    .filter(Boolean)
    .join(" ");
}

export function undecidedName({ kind, name, configuration }) {
  return findingName({ kind, invariant: name, property: name, configuration });
}

// A configuration that was decided without a count has no states.
export function withStates({ states }) {
  return states === undefined ? "" : `, ${count(states, "state")}`;
}

export function statesIn(configurations) {
  return configurations.reduce((sum, { states }) => sum + BigInt(states ?? 0), 0n);
}

function mayBeEntered({ states, entered }) {
  return states === undefined ? entered !== false : states > 0;
}

// A property's name alone stands for all its failures, as it does in results that an earlier release stored.
function ruleOf(finding) {
  return finding.split(" ")[0];
}

function isNew(finding, against) {
  if (!against || against.new.includes(finding)) return true;
  return !against.known.includes(finding) && against.new.includes(ruleOf(finding));
}

// Whether a finding of the revision may be new or have a new cause.
export function needsALook(finding, against) {
  return isNew(finding, against) || Boolean(against.unchecked?.includes(finding));
}

// Is 2 for a new finding, 1 for one whose line has changed, and 0 for a known one.
export function urgency(finding, against) {
  return Number(isNew(finding, against)) + Number(needsALook(finding, against));
}

// Returns the word that goes before a finding.
export function age(finding, against) {
  if (!against) return "";
  if (isNew(finding, against)) return against.error ? "perhaps new: " : "new: ";
  return needsALook(finding, against) ? "line changed: " : "known: ";
}

// Returns each failure of a result's properties, with its name as a finding.
export function propertyFailures({ properties = [] }) {
  return properties
    .filter(({ holds }) => !holds)
    .flatMap((property) => [property, ...(property.further ?? [])])
    .map((failure) => ({ ...failure, finding: findingName({ ...failure, property: failure.name }) }));
}

// Shortens a failure's message where its counterexample gives the cause.
export function withoutCause(message) {
  return message.split(". Likely cause")[0];
}

// Returns a configuration's findings, given the names of all the properties' failures.
export function findingsIn({ name, deadlock, deadlock_allowed, violated }, failures) {
  const found = (kind, words, finding) => ({ kind, words, finding });
  return [
    ...(deadlock && !deadlock_allowed
      ? [found("deadlock", "deadlock", findingName({ kind: "deadlock", configuration: name }))]
      : []),
    ...violated.map((invariant) =>
      found("violated", `violates ${invariant}`, findingName({ kind: "invariant", configuration: name, invariant })),
    ),
    ...failures
      .filter((finding) => finding.endsWith(` in ${name}`))
      .map((finding) => found("property", `fails ${ruleOf(finding)}`, finding)),
  ];
}

// Returns those of the properties' failures that belong to none of the configurations, and so to no mark.
export function ofWholeModel(failures, configurations) {
  const names = new Set(configurations.map(({ name }) => name));
  return failures.filter((finding) => !names.has(/ in (\S+)$/.exec(finding)?.[1]));
}

// What is undecided in the model as a whole may fail in any configuration that is entered.
function bearsOn(undecided, configuration) {
  const named = / in (\S+)$/.exec(undecided) ?? /^([^.\s]+)\./.exec(undecided);
  const place = undecided.startsWith("tool_data ") ? undefined : named?.[1];
  return place === undefined ? mayBeEntered(configuration) : place === configuration.name;
}

// Returns the first few of what may be thousands of names.
export function someNames(names) {
  const more = names.length - MOST_NAMES;
  return names.slice(0, MOST_NAMES).join(", ") + (more > 0 ? ` and ${number(more)} more` : "");
}

// Returns a function that says how to show a configuration of a listed job, and the finding that it leads to.
export function judgeOfListed(job) {
  const { findings, verdicts, against, undecided = [] } = job;
  const whole = ofWholeModel(findings, verdicts);
  const context = { failures: findings, whole, against, undecided, partial: isPartial(job) };
  return (configuration) => judge(configuration, context);
}

export function judgeOfResult(result) {
  return judgeOfListed({
    findings: propertyFailures(result).map(({ finding }) => finding),
    verdicts: result.configurations ?? [],
    against: result.against,
    undecided: result.undecided?.map(undecidedName),
    questions: { only: result.left_out?.only },
  });
}

// A property of the whole model may fail in any configuration that is entered, so none of them is then ok.
function judgeWithoutFindings(configuration, { whole, against, undecided, partial }) {
  if (undecided.some((name) => bearsOn(name, configuration))) return { kind: "undecided", ...VERDICTS.undecided };
  if (mayBeEntered(configuration) && whole.length) {
    const kind = whole.some((finding) => needsALook(finding, against)) ? "whole" : "known";
    return { kind, sign: VERDICTS.whole.sign, words: `${VERDICTS.whole.words} ${someNames(whole)}` };
  }
  if (mayBeEntered(configuration) && partial) return { kind: "partial", ...VERDICTS.partial };
  const kind = mayBeEntered(configuration) ? "ok" : "unentered";
  return { kind, ...VERDICTS[kind], ...(configuration.deadlock_allowed && { words: "ok, a planned end" }) };
}

// Of several findings, it leads to a new one if there is one.
function judge(configuration, context) {
  const { failures, against } = context;
  const all = findingsIn(configuration, failures);
  if (!all.length) return judgeWithoutFindings(configuration, context);
  all.sort((a, b) => urgency(b.finding, against) - urgency(a.finding, against));
  const { kind, finding } = all[0];
  const words = [...new Set(all.map((one) => age(one.finding, against)))]
    .map((word) => {
      const ofAge = all.filter((one) => age(one.finding, against) === word);
      return word + [...new Set(ofAge.map((one) => one.words))].join(", ");
    })
    .join(", ");
  return { kind: needsALook(finding, against) ? kind : "known", sign: VERDICTS[kind].sign, words, finding };
}

export function findingLinks(job, findings, most = Infinity, mood = "deadlock", total = findings.length) {
  const links = findings
    .slice(0, most)
    .map((finding) =>
      element("a", { href: jobAddress(job, { finding }), className: `badge ${mood}` }, element("bdi", {}, finding)),
    );
  return element(
    "span",
    { className: "badges" },
    links,
    total > links.length ? `and ${number(total - links.length)} more` : "",
  );
}
