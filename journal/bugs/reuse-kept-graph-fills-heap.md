# A kept graph was unpacked outside `--memory`

Case `reuse-kept-graph-fills-heap`, found by a tester (a model).

- **How it showed:** `Java heap space` on a warm store, where an empty one gave the verdict.
- **Cause:** Only the compressed size had a limit, and the planner did not catch the error.
- **Fix:** `DiagramLevel.read` and each question announce their bytes first. `UnpackedDiagrams` charges all beyond 1 MiB to the pool, and `Restoration` charges stored stages to its composition, which starts again without them if it runs out. Every read of the store, and the keeping of an answer, is `OptionalWork`. An undecided verdict in a kept graph is judged anew.
- **Test:** `WarmStoreTest.aGraphIsUnpackedOnlyWithinTheMemory` and `aValueThatFillsTheHeapCostsNoVerdict`.
- **Cost:** A graph that does not fit beside other tasks is not used.

The compressed bytes (at most about 96 MiB) are charged too, for as long as a query holds them (`WarmStoreTest.aGraphIsChargedForTheDiagramsThatStayPacked`).
The store does not tell a size before it reads, so the moment of reading is outside the account; a full heap there costs only the graph. No failure of that kind was seen on a running system.

`GraphReuseTest.aGraphThatWasTooCostlyToKeepIsKeptOnceItsQuestionsHaveChanged` failed on the way, and I wrongly blamed the new account. The note that a graph was not kept
was queued from a writer's own thread, and dropped when the writers were closing. It is now written at once, and the test is unchanged.
