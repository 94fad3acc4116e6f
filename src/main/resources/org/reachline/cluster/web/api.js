// Calls the API.

const TIMEOUT_MILLIS = 60000;

export const REFRESH_MILLIS = 2000;

// A failure that no later try can change.
export class PermanentError extends Error {}

// The browser's token or secret no longer counts.
export class SignedOutError extends PermanentError {
  constructor(cause) {
    super(`${cause}. Sign in again, with a token as the password. The cluster's operator makes tokens.`);
  }
}

// No other site can send this header, so the server takes the browser's password with it even to cancel a job.
const HEADERS = { "X-Reachline-Page": "1" };

let lastStatus;

export async function get(path, parameters = {}) {
  const given = Object.entries(parameters).filter(([, value]) => value);
  const answer = await request(`${path}?${new URLSearchParams(given)}`, {});
  if (path === "status") lastStatus = answer;
  return answer;
}

// Returns the host and port of each other member that serves this page, as far as the cluster has told them.
export function otherMembers() {
  const { catalog = [], nodes = [], lost = [] } = lastStatus ?? {};
  return [...nodes, ...lost]
    .filter(({ peer }) => catalog.includes(peer.name))
    .map(({ peer: { host, port } }) => `${host.includes(":") ? `[${host}]` : host}:${port + 1}`)
    .filter((member) => member !== location.host);
}

export function jobPath(job) {
  return `jobs/${encodeURIComponent(job)}`;
}

export function cancel(job) {
  return request(`${jobPath(job)}/cancel`, { method: "POST" });
}

async function request(path, options) {
  // A relative address would inherit a password typed into the address bar, which fetch refuses.
  const url = `${location.origin}/api/v1/${path}`;
  const unanswered = () => Promise.reject(new Error("this member does not answer"));
  const response = await fetch(url, {
    ...options,
    headers: HEADERS,
    signal: AbortSignal.timeout(TIMEOUT_MILLIS),
  }).catch(unanswered);
  const text = await response.text().catch(unanswered);
  if (response.status === 204) return null;
  if (response.ok) return JSON.parse(text, keepLargeCountsExact);
  const isJson = response.headers.get("Content-Type")?.startsWith("application/json");
  const cause = isJson ? JSON.parse(text).error : `HTTP status ${response.status}`;
  if (response.status === 401) throw new SignedOutError(cause);
  throw response.status < 500 && response.status !== 429 ? new PermanentError(cause) : new Error(cause);
}

function keepLargeCountsExact(_key, value, context) {
  return typeof value === "number" && value > Number.MAX_SAFE_INTEGER && /^\d+$/.test(context?.source)
    ? BigInt(context.source)
    : value;
}
