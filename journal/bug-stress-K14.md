# A model with a property never went to disk

Case `stress-K14`. It was known before, and a tester that is a model made it real.

**How it showed.** With `--memory 4m` a model was counted on disk, and with a property it got no count.

**Cause.** Backward searches need all states in memory, and their task was the only one.

**Fix.** Partly. When that task runs out of memory, the model is counted without its properties. `EF` and `AG` of a marking or of `deadlock` are then decided as the invariants of one more task, which
may go to disk. All other properties are undecided, and the counts and other verdicts stand.

**Still open.** No backward search works on disk. The case's "wide frontier" still gets no count under `--no-reuse --memory 64m`: it has about 1e9 states of 400 places each, and no change to the disk's policy was tried.
Its "two counters" completed in the rerun, after 119 s, with no change made for it.

**Tests.** `ConclusionTest` (seen to fail before). `aNestedPropertyIsJudgedOnDisk` is expected to fail.

**Cost.** A check that failed as soon as memory was full now goes on, and counts up to twice more.
