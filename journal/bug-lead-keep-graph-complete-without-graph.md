# A `--keep-graph` job was complete although the store had not taken its graph

Left open by the fix of `history-full-disk-drops-graphs`, which a tester that is a model found. Shown on three real nodes, two of which could not write to their stores.

**Cause.** The store is a cache, and drops in silence what it cannot make durable.

**Fix.** With `--keep-graph` the planner reads the graph back, which also shows one that is over the store's limit. If it is missing the attempt fails, as for a full disk: a cluster tries six times,
and the job fails with the cause and its counterexamples. The interim answer does not stand in. With one of two nodes killed or paused, the job is still complete.

**Test.** `ConclusionTest.aCheckThatCouldNotKeepItsGraphIsNotComplete`.

**Cost.** One read of the graph. Such a job no longer gets its counts while the store cannot be written.

**Open.** A job is still complete without a graph where none can be made, as after a search on disk, or if its time limit ends it after its count.
