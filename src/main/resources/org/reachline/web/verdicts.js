// Names the verdicts and findings in the API's answers.
import { jobAddress } from "./address.js";
import { element } from "./dom.js";

export const VERDICTS = {
  ok: { sign: "✓", words: "ok" },
  deadlock: { sign: "D", words: "deadlock" },
  violated: { sign: "I", words: "invariant violated" },
  known: { sign: "D", words: "known from the old model" },
  unentered: { sign: "·", words: "never entered" },
};

export function isPending(job) {
  return job.status === "queued" || job.status === "running";
}

export function findingName({ kind, configuration, invariant }) {
  return kind === "deadlock" ? `deadlock in ${configuration}` : `${configuration}.${invariant}`;
}

export function findingsIn({ name, deadlock, violated }) {
  const violations = violated.map((invariant) => findingName({ configuration: name, invariant }));
  return deadlock ? [findingName({ kind: "deadlock", configuration: name }), ...violations] : violations;
}

// Returns how to show a configuration, and the finding that it leads to: a new one if there is one.
export function judge(configuration, against) {
  const all = findingsIn(configuration);
  const fresh = against ? all.filter((finding) => against.new.includes(finding)) : all;
  const finding = fresh[0] ?? all[0];
  if (!finding) {
    const kind = configuration.states > 0 ? "ok" : "unentered";
    return { kind, ...VERDICTS[kind] };
  }
  const kind = configuration.deadlock && finding === all[0] ? "deadlock" : "violated";
  const causes = configuration.violated.map((name) => `violates ${name}`);
  if (configuration.deadlock) causes.unshift("deadlock");
  const age = against ? (fresh.length ? "new: " : "known: ") : "";
  return { kind: fresh.length ? kind : "known", sign: VERDICTS[kind].sign, words: age + causes.join(", "), finding };
}

export function findingLinks(job, findings, most = Infinity) {
  const links = findings
    .slice(0, most)
    .map((finding) =>
      element("a", { href: jobAddress(job, { finding }), className: "badge deadlock" }, element("bdi", {}, finding)),
    );
  return element(
    "span",
    { className: "badges" },
    links,
    findings.length > most ? `and ${findings.length - most} more` : "",
  );
}
