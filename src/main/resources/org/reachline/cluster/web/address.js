// The page's state lives in its address, so that a link or a reload shows the same thing.

export function address(path, parameters = {}) {
  const given = Object.entries(parameters).filter(([, value]) => value !== "" && value !== null && value !== undefined);
  const query = new URLSearchParams(given).toString();
  return `#/${path}${query && `?${query}`}`;
}

export function jobAddress(job, parameters) {
  return address(`jobs/${encodeURIComponent(job)}`, parameters);
}

// Throws URIError if the address is malformed.
export function currentAddress() {
  const [path, ...query] = location.hash.replace(/^#\/?/, "").split("?");
  return {
    segments: path.split("/").filter(Boolean).map(decodeURIComponent),
    parameters: Object.fromEntries(new URLSearchParams(query.join("?"))),
  };
}

// Changes the address of the view that is shown, without drawing it anew.
export function remember(newAddress) {
  history.replaceState(null, "", newAddress);
}
