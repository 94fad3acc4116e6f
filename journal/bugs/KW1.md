# A finite model was ended as if it were unbounded

Case `KW1`. Found by a model that read the project's records.

- **How it showed:** A loop that doubles its tokens eleven times has 8,398,867 states. With `--memory 4m` it failed as "far too slow with its states on disk, for a model that may be unbounded".
- **Cause:** A slow search was ended once a place held more tokens than the numbers in the model explained. That is a guess. It was there because a narrow search that keeps leaving its slice loads a slice for every few steps, and so would never reach the limit on disk.
- **Fix:** The guess and `Ceilings` are gone: only a proof or a documented limit ends a search. After some turns that found little, `RunAhead` follows the search in two empty tables, without loading anything, and hands the states that cross between them to their slices. One load then serves many laps. Those states are only successors of reachable ones, so no count depends on them.
- **Test:** `SpilledShardsTest.aFiniteSearchWhoseLoopMultipliesItsTokensIsCounted` takes the place of `CeilingsTest`. `anEndlessSearchThatKeepsChangingItsSliceIsGivenUp` demanded the guess, and is replaced by `...SoonReachesTheLimitOnDisk`. `aDeepLineWhoseCountersAllKeepChangingTakesFewTurns` now passes.
- **Cost:** An unbounded model that is not proved so now fills the limit on disk before it fails: eight times `--memory`, and at least 4 GiB. With `--memory 512m`, the guess ended the model of `stress-K16` after 3 minutes. It now had 1 GB of files after 15 minutes and had not ended after 20, when it was stopped. With a few megabytes it may take days.
- **What failed, or is left:** Two earlier fixes widened the guess, to sums and then to products. `aDeepLineWithRegionsTakesFewTurns` still fails. A trace through such a line still loads a slice for every few steps, until its allowance ends.
