# A `--keep-graph` job is complete although the store has not taken its graph

Left open by the fix of `history-full-disk-drops-graphs`, which a tester that is a model found. Shown on three real nodes, two of which could not write to their stores.

- **Cause:** The store is a cache, and drops in silence what it cannot make durable.
- **Tried, and undone:** The planner read the graph back, and failed the job if it was missing. That kept the promise, but a full store then cost the counts and verdicts, which is the worse bug:
  a kept graph may fail, and the verdicts must stand. A missing graph only makes the next `query` explore again.
- **Open:** `ConclusionTest` has a test that is expected to fail. A job is also complete without a graph where none can be made, as after a search on disk (`ReuseLimitsTest.aSearchOnDiskKeepsItsGraph`, expected to fail), or if its time limit ends it after its count.
