// The nodes and their load.
import { get } from "./api.js";
import { date, element, number, redraw, rowHeading, setTitle, table, tile } from "./dom.js";

export function nodesView(root) {
  const tiles = element("div", { className: "tiles" });
  const grid = element("div", { className: "scroll" });
  root.append(element("h1", {}, "Nodes"), tiles, grid);
  setTitle("Nodes");
  let previous = null;

  return async () => {
    const { leader, catalog, down, nodes, lost, backlog, progress } = await get("status");
    const listedIn = (some) => (name) => some.some((node) => node.peer.name === name);
    const total = (field) => number(nodes.reduce((sum, node) => sum + node[field], 0));
    const role = (name) => (name === leader ? "leader" : catalog.includes(name) ? "catalog" : "");
    const now = { states: Number(progress.states), millis: performance.now() };
    const rate = previous && Math.max(0, ((now.states - previous.states) * 1000) / (now.millis - previous.millis));
    previous = now;
    redraw(
      tiles,
      tile(number(nodes.length), "nodes up"),
      lost.length ? tile(number(lost.length), "lost", "deadlock") : "",
      tile(
        `${catalog.length - down.length} of ${catalog.length}`,
        "catalog members up",
        down.length ? "deadlock" : "ok",
      ),
      tile(`${total("busy_threads")} of ${total("threads")}`, "threads busy"),
      tile(number(backlog.running_tasks), "tasks on those threads"),
      tile(number(backlog.queued_tasks), "tasks queued"),
      tile(number(backlog.cores_wanted), "cores wanted"),
      tile(rate === null ? "–" : number(Math.round(rate)), "states/s"),
    );
    const rows = [
      ...down.filter((name) => !listedIn(lost)(name)).map((name) => [rowHeading(name), alarm("catalog, down"), "", ""]),
      ...lost.map(({ peer, lost_millis }) => [
        rowHeading(peer.name),
        alarm(`${role(peer.name) && "catalog, "}lost ${date(lost_millis)}`),
        ...place(peer),
      ]),
      ...nodes.map((node) => [
        rowHeading(node.peer.name),
        node.slow
          ? alarm(slowness(role(node.peer.name), node))
          : [role(node.peer.name), node.draining && "draining"].filter(Boolean).join(", "),
        ...place(node.peer),
        node.release,
        load(node.busy_threads, node.threads, number),
        load(node.used_memory_bytes, node.memory_bytes, gibibytes),
        gibibytes(node.free_disk_bytes),
      ]),
    ];
    redraw(
      grid,
      table("nodes", ["Node", "Role", "Machine", "Address", "Release", "Busy threads", "Memory", "Free disk"], rows),
    );
  };
}

function alarm(words) {
  return element("span", { className: "badge deadlock" }, words);
}

function slowness(role, { speed_percent }) {
  return `${role && `${role}, `}slow at ${speed_percent}%`;
}

function place({ machine, host, port }) {
  return [machine, `${host}:${port}`];
}

function load(value, max, format) {
  return element("span", {}, element("progress", { value, max }), ` ${format(value)} of ${format(max)}`);
}

function gibibytes(bytes) {
  return `${(Number(bytes) / 2 ** 30).toFixed(1)} GiB`;
}
