# Keeping the graph of 40 modes filled the Java heap

A lead from a tester, reproduced by a fixer. Both are models.

**How it showed.** 40 modes of 200 instances all switch to each other with `keep all`, so 312,000 places are kept. With `--keep-graph --memory 128m`, the log said twice "Going on without keeping a graph: OutOfMemoryError".
The verdict was right. With `--memory 32m`, whose heap is smaller, the collector ran all the time, and there was no verdict in 170 s. 100 instances were fine. It was not tried on a node.

**Causes.** None of this is charged to `--memory`.

1. A graph that waits to be kept holds its levels. Through their meter's poll, those held all diagrams and relations of the composition, whose memory the pool had already given to others.
2. The heap had twelve copies of each kept place, 90 MB, since a task is decoded for each use.
3. The canonical form has a vertex and three edges for each kept place. It is made again for the graph's key and for each stage's.

**Fix.** A decoded task holds equal kept places once.

**Tests.** `KeptPlacesTest.aDecodedTaskHoldsEqualKeptPlacesOnce` failed before.

**The rest, in 0.6.0.** Places that are kept as one another share a vertex. Most of the heap that then remained was not for kept places at all, as had been guessed:
the search for the canonical order copied the whole partition at each branch, up to 80 MB, and kept every automorphism. It now undoes its splits, and merges each automorphism at once into the orbits along its path.
Switches that keep the same places share one list, and all who decode a task share one copy.
`KeptPlacesTest.theCanonicalFormTakesLittleMoreHeapThanTheTask` now passes. Listing only the vertices that an automorphism moves gained nothing, since undoing shuffles them all.

40 modes of 380 instances and 130 modes of 36 keep about 1,250,000 places, which is near the limit on elements. Both are checked with `--keep-graph --memory 256m`, and keep their graphs.

**Cost.** One look-up for each kept place that is decoded. The search prunes less below a branch that is not the best, so a highly regular net may miss a stored result sooner.
