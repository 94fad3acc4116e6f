// Reads the API, and names the verdicts in its answers.

export async function get(path) {
  // A relative address would inherit a password typed into the address bar, which fetch refuses.
  const response = await fetch(`${location.origin}/api/v1/${path}`, { signal: AbortSignal.timeout(15000) });
  const body = JSON.parse(await response.text(), keepLargeCountsExact);
  if (!response.ok) throw new Error(body.error);
  return body;
}

function keepLargeCountsExact(_key, value, context) {
  return value > Number.MAX_SAFE_INTEGER && /^\d+$/.test(context?.source) ? BigInt(context.source) : value;
}

export function isPending(job) {
  return job.status === "queued" || job.status === "running";
}

export const VERDICTS = {
  ok: { sign: "✓", words: "ok" },
  deadlock: { sign: "D", words: "deadlock" },
  violated: { sign: "I", words: "invariant violated" },
  unentered: { sign: "·", words: "never entered" },
};

export function verdictOf(configuration) {
  if (configuration.deadlock) return "deadlock";
  if (configuration.violated.length > 0) return "violated";
  return configuration.states > 0 ? "ok" : "unentered";
}

export function describeVerdict(configuration) {
  const findings = configuration.violated.map((name) => `violates ${name}`);
  if (configuration.deadlock) findings.unshift("deadlock");
  return findings.join(", ") || VERDICTS[verdictOf(configuration)].words;
}
