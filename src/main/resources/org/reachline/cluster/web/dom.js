// Builds the page from nodes and text alone. No string is ever read as HTML, so names from a model stay text.

export function element(tag, properties = {}, ...children) {
  const node = Object.assign(document.createElement(tag), properties);
  for (const child of children.flat()) node.append(child ?? "");
  return node;
}

// Replaces a container's content if it has changed, and gives the keyboard focus back to the same link or button.
export function redraw(container, ...children) {
  const fresh = element("div", {}, ...children);
  const old = container.childNodes;
  if (old.length === fresh.childNodes.length && [...old].every((node, at) => node.isEqualNode(fresh.childNodes[at])))
    return;
  const focused = container.contains(document.activeElement) ? document.activeElement : null;
  const twins = () =>
    [...container.querySelectorAll(focused.tagName)].filter(
      (node) => node.id === focused.id && node.href === focused.href,
    );
  const position = focused && twins().indexOf(focused);
  container.replaceChildren(...fresh.childNodes);
  if (focused) (twins()[position] ?? twins()[0])?.focus({ preventScroll: true });
}

export function setTitle(subject) {
  document.title = `${subject} – Reachline`;
}

export function table(className, headings, rows) {
  const head = headings.map((heading) => element("th", { scope: "col" }, heading));
  const body = rows.map((cells) => element("tr", {}, cells.map(cell)));
  return element("table", { className }, element("thead", {}, element("tr", {}, head)), element("tbody", {}, body));
}

function cell(content) {
  return content instanceof HTMLTableCellElement ? content : element("td", {}, content);
}

export function rowHeading(...content) {
  return element("th", { scope: "row" }, ...content);
}

export function list(items) {
  return element(
    "ul",
    {},
    items.map((item) => element("li", {}, item)),
  );
}

export function number(value) {
  return value.toLocaleString("en-US");
}

// Returns so many of a model's units as a time: 235 of "10ms" are "2,350ms". Without a unit, it returns the number.
export function modelTime(units, unit) {
  if (!unit) return number(units);
  const [, length, suffix] = /^(\d+)(.*)$/.exec(unit);
  return number(BigInt(units) * BigInt(length)) + suffix;
}

export function count(value, noun) {
  return `${number(value)} ${noun}${Number(value) === 1 ? "" : "s"}`;
}

export function numberCell(value) {
  return element("td", { className: "number" }, value === null ? "–" : number(value));
}

export function tile(value, label, className = "") {
  return element("div", { className: `tile ${className}` }, element("b", {}, value), label);
}

export function duration(millis) {
  const seconds = Math.max(0, millis) / 1000;
  return seconds < 60 ? `${seconds.toFixed(1)} s` : `${Math.floor(seconds / 60)} min ${Math.floor(seconds % 60)} s`;
}

const DATES = new Intl.DateTimeFormat("sv-SE", { dateStyle: "short", timeStyle: "short" });

// Returns, for example, 2027-01-05 18:00, in the browser's time zone.
export function date(millis) {
  return DATES.format(millis);
}
