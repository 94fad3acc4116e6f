// Shows the view that the address names, and keeps it current.
// A view fills a root element, and returns a function that refreshes it and says whether it is now final.
import { jobView } from "./job.js";
import { nightView } from "./night.js";
import { nodesView } from "./nodes.js";

const REFRESH_MILLIS = 2000;
const problem = document.getElementById("problem");

async function show() {
  const [, page, job, configuration] = location.hash.split("/").map(decodeURIComponent);
  const root = document.createElement("main");
  document.querySelector("main").replaceWith(root);
  const refresh =
    page === "jobs" ? jobView(root, job, configuration) : page === "nodes" ? nodesView(root) : nightView(root);
  for (let final = false; root.isConnected && !final; ) {
    try {
      final = !document.hidden && (await refresh());
      problem.textContent = "";
    } catch (failure) {
      problem.textContent = `Not up to date: ${failure.message}`;
    }
    await new Promise((resume) => setTimeout(resume, REFRESH_MILLIS));
  }
}

addEventListener("hashchange", show);
show();
