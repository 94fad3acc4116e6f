# `export` held all edges of a state

Case `stress-export-holds-edges`. Found by the tester `stress`, a model.

- **Showed:** Three states with 28,800,004 edges ran out of heap.
- **Cause:** A block had at least one whole state.
- **Fix:** A block ends at 4 MiB, also within a state. States that need several blocks are streamed by the thread that numbers them, so the output is the same. Blocks
  are sized by bytes, not edges.
- **Test:** `GraphExportTest.theEdgesOfOneStateAreWrittenBeforeAllAreFound` and `aStateWithMoreEdgesThanABlockHasThemAllInOrder`.
- **Cost:** The edges of such a state are found on one thread.
