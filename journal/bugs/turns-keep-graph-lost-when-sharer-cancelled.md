# A `--keep-graph` job keeps no graph if the job whose run it joined is cancelled

Case `turns-keep-graph-lost-when-sharer-cancelled`. Found by the tester `turns`, which is a model. It came with the fix of `core-options-split-shared-task`; 22f48e5 does not have it.

- **How it showed:** Job B, with `--keep-graph`, joined A's run, and A was cancelled. B was complete without a graph, and a query of it ran out of memory.
- **Cause:** B asked again only after a reply marked `shared`. That mark says who is credited with the work, and B was, once A had left. It does not say whose options the run had.
- **Fix:** The attempt itself says whether it was asked for its graph (`TaskEnding.Answered`). The leader's record of the run would not do: it is made anew after a change of leader.
- **Test:** `ClusterRunnerTest.aJobThatWantsTheGraphAsksAgainIfTheRunThatItJoinedKeptNone`.
- **Cost:** None. Two `--keep-graph` jobs no longer repeat a run whose graph cannot be kept.
