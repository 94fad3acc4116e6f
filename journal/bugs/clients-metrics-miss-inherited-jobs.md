# clients-metrics-miss-inherited-jobs

Found by the tester `clients`, a model. A job that ended under another leader than the one that took it was in no counter and had no line in the log.

**Cause.** Only `Desk.submit` arranged for a job's end to be recorded. **Fix.** A new `Desk` does so for every open job too.

**Test.** `ChangeOfLeaderTest.anInheritedJobIsCountedWhenItEnds`. It costs nothing.
