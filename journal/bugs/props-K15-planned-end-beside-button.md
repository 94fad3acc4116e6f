# A standstill that was hard to judge took the counts away

Case `props-K15-planned-end-beside-button`. It was known before, and a tester that is a model made it real.

**How it showed.** A healthy line with a planned end and 15 buttons ended with exit 3 and no count.

**Cause.** `PlannedEnds` and `StandstillSearch` go state by state, and failed the job or the task when their budget was spent.

**Fix.** What they leave open is asked of the whole model, as `Claim.Free`, which both methods judge on sets. A task that fails over its standstills (`TOO_MANY_PATHS`) is first counted again without them.
If the further task fails, `no_standstill` is undecided and the rest stands.

**Tests.** `ConclusionTest` (seen to fail before), and `OpenFaultsTest`.

**Cost.** One or two more counts, only for models that got no verdict before. The model must fit in memory as one task, or be composed.
