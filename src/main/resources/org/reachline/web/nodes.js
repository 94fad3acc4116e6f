// The nodes and their load.
import { get } from "./api.js";
import { element, number, table, tile } from "./dom.js";

export function nodesView(root) {
  return async () => {
    const { leader, catalog, nodes, backlog } = await get("status");
    const down = catalog.filter((name) => !nodes.some((node) => node.peer.name === name));
    const total = (field) => number(nodes.reduce((sum, node) => sum + node[field], 0));
    const role = (name) => (name === leader ? "leader" : catalog.includes(name) ? "catalog" : "");
    root.replaceChildren(
      element("h1", {}, "Nodes"),
      element(
        "div",
        { className: "tiles" },
        tile(number(nodes.length), "nodes up"),
        tile(
          `${catalog.length - down.length} of ${catalog.length}`,
          "catalog members up",
          down.length ? "deadlock" : "ok",
        ),
        tile(`${total("busy_threads")} of ${total("threads")}`, "threads busy"),
        tile(number(backlog.running_tasks), "tasks running"),
        tile(number(backlog.queued_tasks), "tasks queued"),
      ),
      table(
        "nodes",
        ["Node", "Machine", "Address", "Role", "Busy threads", "Memory", "Free disk"],
        [
          ...down.map((name) => [
            name,
            "",
            "",
            element("span", { className: "badge deadlock" }, "catalog, down"),
            "",
            "",
            "",
          ]),
          ...nodes.map((node) => [
            node.peer.name,
            node.peer.machine,
            `${node.peer.host}:${node.peer.port}`,
            role(node.peer.name),
            load(node.busy_threads, node.threads, number),
            load(node.used_memory_bytes, node.memory_bytes, gibibytes),
            gibibytes(node.free_disk_bytes),
          ]),
        ],
      ),
    );
  };
}

function load(value, max, format) {
  return element("span", {}, element("progress", { value, max }), ` ${format(value)} of ${format(max)}`);
}

function gibibytes(bytes) {
  return `${(Number(bytes) / 2 ** 30).toFixed(1)} GiB`;
}
