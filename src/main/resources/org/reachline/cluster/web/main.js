// Shows the view that the address names, and keeps it current.
// A view fills a root element, and returns a function that refreshes it and says whether it is now final.
import { currentAddress } from "./address.js";
import { get, otherMembers, PermanentError, REFRESH_MILLIS, SignedOutError } from "./api.js";
import { element, redraw, setTitle } from "./dom.js";
import { jobView } from "./job.js";
import { nightView } from "./night.js";
import { nodesView } from "./nodes.js";

// A member that hangs gives no error, so a refresh that takes this long already counts as trouble.
const STALE_MILLIS = 6000;
const problem = document.getElementById("problem");
const members = document.getElementById("members");

function open(root) {
  const { segments, parameters } = currentAddress();
  const [page, job, configuration] = segments;
  if (!page) return nightView(root, parameters);
  if (page === "nodes" && !job) return nodesView(root);
  if (page === "jobs" && job && segments.length <= 3) return jobView(root, job, { configuration, ...parameters });
  throw new PermanentError("There is no such page.");
}

async function show() {
  const root = element("main");
  document.querySelector("main").replaceWith(root);
  const report = (trouble) => {
    if (!root.isConnected) return;
    problem.textContent = trouble && `Not up to date: ${trouble}`;
    redraw(members, trouble ? otherMembers().map(samePageAt) : "");
    root.classList.toggle("stale", Boolean(trouble));
  };
  report("");
  for (let refresh, failed = false; root.isConnected && !failed; ) {
    let trouble = "";
    const overdue = setTimeout(() => report("the cluster has not answered yet"), STALE_MILLIS);
    try {
      refresh ??= open(root);
      if (!document.hidden && (await refresh())) refresh = watchMember;
    } catch (failure) {
      failed = failure instanceof PermanentError || failure instanceof URIError;
      if (failed) explain(root, failure);
      else trouble = failure.message;
    }
    clearTimeout(overdue);
    report(trouble);
    await new Promise((resume) => setTimeout(resume, REFRESH_MILLIS));
  }
}

// A final view still needs its member, for the counterexamples that it has not loaded yet.
async function watchMember() {
  await get("alive");
}

function samePageAt(member) {
  return element("a", { href: `${location.protocol}//${member}/${location.hash}` }, `Try ${member}`);
}

function explain(root, failure) {
  if (!root.isConnected) return;
  const signedOut = failure instanceof SignedOutError;
  const title = signedOut ? "Signed out" : "Nothing to show";
  setTitle(title);
  root.replaceChildren(
    element("h1", {}, title),
    element("p", { id: "missing" }, failure instanceof URIError ? "The address is malformed." : failure.message),
    // The browser asks for a password when the page itself is refused.
    signedOut
      ? element("button", { id: "sign-in", onclick: () => location.reload() }, "Sign in again")
      : element("a", { href: "#/" }, "All revisions"),
  );
}

addEventListener("hashchange", show);
show();
// Not every view asks for the members. The view itself reports any trouble.
get("status").catch(() => {});
