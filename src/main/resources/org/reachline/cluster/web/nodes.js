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
    const total = (threads) => number(nodes.reduce((sum, node) => sum + threads(node), 0));
    const busy = total((node) => node.busy_threads);
    const working = total((node) => (node.draining ? node.busy_threads : node.threads));
    const missed = lost.filter(({ stopped }) => !stopped).length;
    const role = (name) => (name === leader ? "leader" : catalog.includes(name) ? "catalog" : "");
    const now = { states: Number(progress.states), millis: performance.now() };
    const rate = previous && Math.max(0, ((now.states - previous.states) * 1000) / (now.millis - previous.millis));
    previous = now;
    redraw(
      tiles,
      tile(number(nodes.length), "nodes up"),
      missed ? tile(number(missed), "lost", "deadlock") : "",
      tile(
        `${catalog.length - down.length} of ${catalog.length}`,
        "catalog members up",
        down.length ? "deadlock" : "ok",
      ),
      tile(`${busy} of ${working}`, "threads busy"),
      tile(number(backlog.running_tasks), "tasks on those threads"),
      tile(number(backlog.queued_tasks), "tasks queued"),
      tile(number(backlog.cores_wanted), "cores wanted"),
      tile(rate === null ? "–" : number(Math.round(rate)), "states/s"),
    );
    const rows = [
      ...down.filter((name) => !listedIn(lost)(name)).map((name) => [rowHeading(name), alarm("catalog, down"), "", ""]),
      ...lost.map(({ peer, lost_millis, stopped }) => {
        const words = `${role(peer.name) && "catalog, "}${stopped ? "stopped" : "lost"} ${date(lost_millis)}`;
        return [rowHeading(peer.name), stopped && !role(peer.name) ? words : alarm(words), ...place(peer)];
      }),
      ...nodes.map((node) => [
        rowHeading(node.peer.name),
        node.slow
          ? alarm(slowness(role(node.peer.name), node))
          : [role(node.peer.name), node.draining && (node.busy_threads ? "draining" : "takes no work")]
              .filter(Boolean)
              .join(", "),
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
