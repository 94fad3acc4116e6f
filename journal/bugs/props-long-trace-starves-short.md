# props-long-trace-starves-short

**Found by** the tester `props`, a model. A property's trace of 249,990 steps was kept, and a later one of 20 steps was left out.

**Cause.** `ClaimJudge` gave out its moves in the order of the claims. The same mistake was in `witness.WitnessSearch` and `Paths` (order of finding),
in every search's `FiringBudget` (each trace got half of what was left), and in a job's `TraceBudget` (order of the tasks' answers: 200,000 and 150,000 steps pushed out 100,000).
Paths to exits also took the room of findings, though a result shows them only if a finding lies behind.

**Fix.** `ShortestTraces` decides alike in any order: a shorter trace displaces a longer one, which is dropped at once, so memory stays bounded. `FoundPaths` applies it to a task's
witnesses, with separate limits for exits. The job applies it to the findings of all answers. Stored outcomes may lack a trace for this reason, so their key is now `outcome 3`.

**Tests.** `FoundPathsTest`; `LongTracesTest.aLongTraceOfAPropertyLeavesRoomForALaterShortOne`; `TraceBudgetTest`. A first version of the last ran a real check, and passed without the fix,
since the shortest task answered first.

**Cost.** Stored results are computed once more. A long trace may be built and then dropped. A task's answer can hold twice as many moves, if it has long paths to both exits and findings.

**Left.** Exits still compete with each other, in a task and (by arrival) in a job, before it is known which of them a finding needs. So do the findings of speculative tasks.
That takes paths of over 250,000 steps in all.

**Later.** What was left is fixed: see [paths-that-no-result-needs](paths-that-no-result-needs.md).
