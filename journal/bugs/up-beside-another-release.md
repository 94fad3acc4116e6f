# `cluster up` named no cause beside running nodes of 0.5.0

A lead without a case, from a tester that is a model.

- **Showed:** After 90 s it said only that `node-1` did not become ready.
- **Cause:** A rejected greeting counted as "not ready yet".
- **Fix:** Before it starts anything, it greets the running nodes. If one rejects that twice, it says so, and how to upgrade.
- **Test:** `LocalClusterTest.upNamesARunningNodeOfAnotherReleaseAndStartsNothing`.
- **Cost:** One more request to each running node.
