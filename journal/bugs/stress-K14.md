# A model with a property never went to disk

Case `stress-K14`. It was known before, and a tester that is a model made it real.

**How it showed.** With `--memory 4m` a model was counted on disk, and with a property it got no count.

**Cause.** Backward searches need all states in memory, and their task was the only one.

**Fix.** Partly. When that task runs out of memory, the model is counted without its properties. `EF` and `AG` of a marking or of `deadlock` are then decided as the invariants of one more task, which
may go to disk. All other properties are undecided, and the counts and other verdicts stand.

**Still open.** No backward search works on disk: see `bugs/backward-searches-on-disk.md`.

**Tests.** `ConclusionTest` (seen to fail before). `aNestedPropertyIsJudgedOnDisk` is expected to fail.

**Cost.** A check that failed as soon as memory was full now goes on, and counts up to twice more.

## Searches that were refused the disk

**Causes.** `SpillPolicy` guessed that a search which still grew sevenfold in a step would fit no disk. And `SpillBudget` ended any search that loaded too much, in order to end unbounded ones.

**Fix.** The guess is gone. The budget ends a search only if a sample of its slice has a place above its `Ceilings`. A static proof of boundedness was considered first, but `Structure` knows neither tests nor `keep`, so it fails on most lines.
Markings with few of many bits set were split 99 to 1, again and again; `BitCensus` now evens such a division out.

| Model, on one thread of a busy machine | `--memory` | Before | Now |
|---|---|---|---|
| 3 of 400 tokens | 64m | | 10,667,001 states, 135 s; 228 s without the even division |
| 3 of 240 tokens, timed | 32m | | 2,304,201 states |
| A deep bottling line | 8m | Too slow, after 45 s | 12,122,702 states, 594 s |
| Two counters of 3,001 and 2,000 | 4m | Too slow, after 464 s | 6,007,002 states, 774 s |
| The unbounded model of `stress-K16` | 4m | | Too slow, after 47 s |

**Tests.** `SpillPolicyTest`, `SpilledShardsTest.aFiniteSearchThatKeepsChangingItsSliceIsCounted`, `CeilingsTest`, `BitCensusTest`, and `SimulationTest.stretchesThatGoToDiskAreCountedRightWhateverFails`, which found no wrong count.
`HardModelsTest.aSearchThatStillGrowsManyfoldDoesNotGoToDisk` asserted the guess. It is replaced by `aSearchThatStillGrowsManyfoldIsCountedOnDisk`, with an exact count.

**Cost.** A model of 2^200 states failed when its memory was full, and now first fills the limit on disk. A slow search that cannot fit, or an unbounded one with a large number beside its growing place, may run for days.

**Still open.** The case's own "wide frontier" has 1e9 states of 50 bytes, far above the limit of 4 GiB at `--memory 64m`. Its script passes only because it stops waiting. A finite model that passes its ceilings is still taken for unbounded:
`CeilingsTest.aProductOfTwoNumbersIsExplainedThoughNoArcsBoundIt` is expected to fail.
So is `SpilledShardsTest.aDeepLineWhoseCountersAllKeepChangingTakesFewTurns`, which counts the loads of a slow line.

**The two models that the case stops waiting for**, run again on one thread of a busy machine:

| Model | Options | Result |
|---|---|---|
| Two counters | The case's | 6,008,002 states and the deadlock after about 4 minutes; 11 s in memory. Its path has 6,008,001 steps, so it is left out (`stress-K9`). Nearly all samples of its stack were in loading and saving slices. |
| Wide frontier | `--memory 64m` | Composed: 1,061,406,901 states, the sum of C(400, k) up to 4, in about a second. Its trace replays. |
| Wide frontier | The case's, whose `--no-reuse` rules composition out | 35 million states after 13 minutes, when it was stopped. The rest would take many hours. |

Neither showed a fault besides its speed, and nothing was changed for them.
