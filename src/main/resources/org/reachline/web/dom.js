// Builds the page from nodes and text alone. No string is ever read as HTML, so names from a model stay text.

export function element(tag, properties = {}, ...children) {
  const node = Object.assign(document.createElement(tag), properties);
  for (const child of children.flat()) node.append(child ?? "");
  return node;
}

export function table(className, headings, rows) {
  const head = element(
    "tr",
    {},
    headings.map((heading) => element("th", { scope: "col" }, heading)),
  );
  const body = rows.map((cells) => element("tr", {}, cells.map(cell)));
  return element("table", { className }, element("thead", {}, head), element("tbody", {}, body));
}

function cell(content) {
  return content instanceof HTMLTableCellElement ? content : element("td", {}, content);
}

export function number(value) {
  return value.toLocaleString("en-US");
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
