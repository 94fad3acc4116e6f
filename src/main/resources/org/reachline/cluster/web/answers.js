// The answers of the queries in the night's list, which holds only their formulas.
import { get, jobPath } from "./api.js";
import { answerTo } from "./query.js";
import { isQuery } from "./standing.js";

// A night of many queries gets its answers over several refreshes.
const MOST_AT_ONCE = 24;

// Returns a function that gives each complete query among some jobs its answer. It asks for each only once.
export function answerLoader() {
  const answers = new Map();
  const load = async ({ job, questions }) =>
    answers.set(job, answerTo(questions?.query ?? "", await get(jobPath(job))));
  return async (jobs) => {
    const lacking = jobs.filter((job) => isQuery(job) && job.status === "complete" && !answers.has(job.job));
    // One that fails is tried again, and does not keep the list from being shown.
    await Promise.allSettled(lacking.slice(0, MOST_AT_ONCE).map(load));
    for (const job of jobs) job.answer = answers.get(job.job);
  };
}
