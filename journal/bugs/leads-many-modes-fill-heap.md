# Keeping the graph of 40 modes filled the Java heap

A lead from a tester, reproduced by a fixer. Both are models. Still open; one of its causes is mended.

**How it showed.** 40 modes of 200 instances all switch to each other with `keep all`, so 312,000 places are kept. With `--keep-graph --memory 128m`, the log said twice "Going on without keeping a graph: OutOfMemoryError".
The verdict was right. With `--memory 32m`, whose heap is smaller, the collector ran all the time, and there was no verdict in 170 s. 100 instances were fine. It was not tried on a node.

**Causes.** None of this is charged to `--memory`.

1. A graph that waits to be kept holds its levels. Through their meter's poll, those held all diagrams and relations of the composition, whose memory the pool had already given to others.
2. The heap had twelve copies of each kept place, 90 MB, since a task is decoded for each use.
3. The canonical form has a vertex and three edges for each kept place. It is made again for the graph's key and for each stage's.

**Fix.** A decoded task holds equal kept places once.

**Tests.** `KeptPlacesTest.aDecodedTaskHoldsEqualKeptPlacesOnce` failed before.

**Open.** With `--memory 128m` the graph is still lost to a full heap. With both changes named here it was not, but with `--memory 32m` there was still no verdict in 200 s.
The first cause: `ComposerCostTest.aGraphThatWaitsToBeKeptDoesNotHoldOnToItsComposition` is expected to fail. It passes if a closed `Meter` drops its poll, which alone did not mend the case, and came too late for changes to an engine.
The third cause: `KeptPlacesTest.theCanonicalFormTakesLittleMoreHeapThanTheTask` is expected to fail. A smaller graph would change the keys of all stored results of such models.

**Cost.** One look-up for each kept place that is decoded.
