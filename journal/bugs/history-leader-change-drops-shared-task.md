# history-leader-change-drops-shared-task

Found by the tester `history`, a model. Two jobs shared a task, and the first was cancelled. A new leader then dropped the healthy attempt.

**Cause.** An attempt names the job that it started for, and was adopted only if that job was unfinished.

**Fix.** It is adopted for any job that has asked for its run. If none has, and some job has no driver yet, it runs on for up to a minute as one of the `Orphans`,
with its reports held, since the other job may have lost its driver with the leader.

**Test.** `ChangeOfLeaderTest.aSharedTaskCarriesOnThoughItsFirstJobWasCancelled`. `FaultSimulationTest` caught a first version, in which orphans outlived the last job.

**Cost.** An attempt that nobody wants may use its cores for that minute.

**The case's script can show the bug falsely.** It did so in one of three runs, on a busy machine: 12,826,047 states before, and 12,391,775 after. The processor time went on from 51 s to 71 s, so the
attempt was the same. With no fault at all, this model's shown count falls after about 50 s, from 13,495,399 to 11,281,497; why was not looked into. The processor time is the sounder measure.

**Later.** For the count that fell, see [falling-count](falling-count.md).
