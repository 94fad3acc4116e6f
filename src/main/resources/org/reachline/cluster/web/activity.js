// What the unfinished jobs wait for, and when the last should end.
import { count, date, duration, element, number, table, tile } from "./dom.js";
import { revisionHeading } from "./matrix.js";

export function forecast({ seconds_left, cores_wanted, running_jobs, queued_jobs }) {
  if (!running_jobs && !queued_jobs) return "";
  const end =
    seconds_left === undefined
      ? "The end of the cluster's last job is unknown"
      : `The cluster's last job should end in about ${duration(1000 * seconds_left)}, at ${date(Date.now() + 1000 * seconds_left)}`;
  const cores = count(cores_wanted, "core");
  return element("p", { id: "forecast" }, `${end}. Its work could use ${cores}.`);
}

// The stalled jobs come first, and then the costliest.
export function activityTable(jobs) {
  const rows = jobs
    .toSorted(
      (a, b) => b.activity.stalled_seconds - a.activity.stalled_seconds || b.cost.cpu_millis - a.cost.cpu_millis,
    )
    .map((job) => [
      revisionHeading(job),
      [stallBadge(job), " ", element("bdi", {}, job.activity.waits_for)],
      ...[duration(job.cost.cpu_millis), number(job.cost.restarts), tasksDone(job), savedPart(job)].map((text) =>
        element("td", { className: "number" }, text),
      ),
    ]);
  return table("activity", ["Revision", "Waits for", "Processor time", "Restarts", "Tasks done", "States saved"], rows);
}

export function activityOf(job) {
  return [
    element("p", { id: "waits" }, stallBadge(job), " It waits for ", element("bdi", {}, job.activity.waits_for), "."),
    element(
      "div",
      { className: "tiles" },
      tile(duration(job.cost.cpu_millis), "processor time"),
      tile(number(job.cost.restarts), "restarts", job.cost.restarts ? "violated" : ""),
      tile(tasksDone(job), "tasks done"),
      tile(savedPart(job), "of the states are saved"),
    ),
  ];
}

function stallBadge({ activity: { stalled_seconds } }) {
  const words = `stalled for ${duration(1000 * stalled_seconds)}`;
  return stalled_seconds ? element("span", { className: "badge violated" }, words) : "";
}

function tasksDone({ activity: { answered_tasks, open_tasks } }) {
  return `${number(answered_tasks)} of ${number(answered_tasks + open_tasks)}`;
}

function savedPart({ activity: { saved_states, searched_states } }) {
  return searched_states ? `${Math.floor((100 * Number(saved_states)) / Number(searched_states))}%` : "–";
}
