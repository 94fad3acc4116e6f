# A worker that hung in the count was waited for without end

A lead from a fixer, a model. Shown on two real nodes under `--spread 2`, with a debugger that holds the remote worker's thread at `Owner.count`: no result and no retry.
A paused process or a wholly hung disk does not do it, since the leader sees those. For a remote worker it came with the fix of `lead-busy-worker-taken-for-lost`.

**Cause.** While workers count, the coordinator showed all time since their last answer as processor time, so the attempt never looked stuck. And a node said `Busy` for a thread that did nothing.

**Fix.** `Busy` tells whether the thread has used the processor since the last probe, and the coordinator's own workers are probed too. Unreported time counts only until 30 s after the last such sign.
Two minutes later the attempt is stuck, and is repeated.

**Test.** `BusyWorkerTest.aCountIsStuckOnlyIfItsWorkerHangs`.

**Cost.** One field more in `Busy`. A loop that keeps a core busy is still not told from a long count.
