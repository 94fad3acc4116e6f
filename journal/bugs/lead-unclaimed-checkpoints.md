# Lead: unclaimed checkpoints stay after a change of leader

Suspected by a tester, a model. Real in the simulation: the checkpoints of a job that ended before it asked the new leader for its task stayed on the disks until
the last inherited job had ended, which can take hours.

**Cause.** The catalog did not say which jobs wanted a checkpoint, so any inherited job might yet ask for any.

**Fix.** `JobNotes` records that before a run's first checkpoint. A checkpoint goes once no unfinished job has a claim to it.

**Test.** `ChangeOfLeaderTest.theCheckpointsOfAJobThatEndsGoThoughOtherInheritedJobsRunOn`.

**Cost.** Two small writes for each job and task that lasts to a checkpoint. Checkpoints of earlier releases have no claims and go at once; no other build could read them.
