# A check did not say that its graph was missing

Case `KL12`. It was a known issue, first shown by a tester, which is a model.

- **How it showed:** `--keep-graph` reported `complete`, and the store had no graph.
- **Cause:** The store did not tell whether it had taken a value, and a manifest was trusted though its parts were evicted.
- **Fix:** The result has `work.graph_missing`, and the text report a line. See `journal/absent-or-unreachable.md`.
- **Test:** `ConclusionTest.aCheckThatCouldNotKeepItsGraphSaysSoAndKeepsItsVerdict`, in place of a test that was expected to fail and demanded another status. Also `WholeGraphsTest.aGraphWhosePartsWereEvictedIsCalledMissing`.
- **Cost:** A check with `--keep-graph` reads all parts once, or up to three times if it reuses them.
