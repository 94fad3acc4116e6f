# Many `fair` lines ended a node

Case `stress-fair-lines-end-nodes`. Found by a tester, which is a model.

- **How it showed:** 30,000 lines and 250 properties filled the heap.
- **Cause:** Each top-level claim is written, stored and judged with its own copy of the lines, and only local claims paid for that.
- **Fix:** Those copies have a limit of 2,000,000, so the case is refused in 2 s. Below it, `HeapNeed` counts them, and turns the model away from too small a heap. The states in which any fair step can fire are one set.
- **Test:** `HeapNeedTest.fairLinesCountForEachPropertyThatTheyBearOn`.
- **Cost:** A new limit. The product itself remains: 150,000 copies fit a heap of 256 MB, and 300,000 do not.
- **What failed, or was guessed wrongly:** Sharing the lines was not built. Tasks are split into claims by their bytes, and each stored verdict is keyed by its whole claim.
