# A counted finding lost its trace, though the cluster had room

Found by the audit, with seed 503.

**How it showed.** A task of 70 million states ended on two nodes of 600 MB, out of eight, with right counts and without its trace of 310 steps.

**Cause.** The logs were not kept, so the task was run again with `--spread 2`. The count fits the memory, but the search for the trace must go to disk. Without faults it then succeeds, with
over 730 MB of files on each node. The audit's disks have 2 GB, of which a task may take half of what is free. So a full disk is the likeliest cause, but that is not proved. Five ways lost such a trace:

1. A full disk after the count was taken for a lack of memory. It was answered with smaller slices, twice, and then the trace was left out.
2. An attempt that could go to disk took itself for the last, and answered without the trace. But only the scheduler knows whether other tasks held its memory, or nodes have returned.
3. `--spread` kept the search for traces to its nodes, and a disk that was too small never led to more nodes.
4. If a kept graph had given the verdicts, the first lack of memory in the search for their traces was final.
5. The last search of an untimed task gave up at a full disk.

**Fix.** In all these cases the attempt now fails, and the scheduler applies the remedies that a count gets. The job takes the verdicts without the trace only once none is left.
A task whose traces lack room is no longer bound by `--spread`, and a full disk gives it more nodes.

**Tests.** `TraceNodesTest`, `GraphReuseTest.thatSearchAsksForMoreMemoryAndTheKeptGraphsVerdictStandsMeanwhile`, and in `TraceMemoryTest`, `aDiskThatFillsDuringTheSearchBackwardsEndsTheAttempt` and
`anAttemptOnDiskAsksForMoreMemoryIfAnotherTaskTakesItsOwnAfterEachCount`. Each was seen to fail before. The fifth way has no test.

**On real nodes** of 600 MB, with `--spread 2` and no faults:

| Build | Nodes and disks | Result |
|---|---|---|
| Before | Five of 1.4 GB | Attempts failed at the limit for a disk. No result after 21 minutes, when it was stopped. |
| After | Five of 1.4 GB | It took all five, and twice failed at that limit, of which its three checkpoints take half. It was stopped. |
| After | Eight of 2 GB, as in the audit | The trace, after 399 s |

**What the fix broke.** A trace that another run had given counted as missing. That had only cost some counts, and now failed the attempt, as `SharedVerdictsTest` showed.
`TraceMemoryTest.aTraceThatAnotherRunHasGivenMeanwhileIsNotMissing` holds the repair.

**Cost.** A trace that fits nowhere holds its verdict up for a few more counts. `--time-limit` gives the verdict sooner.

**Wrong guess.** The time allowed for traces is not shorter after a restart, since a checkpoint carries the processor time.

**Left.** An untimed task seeks its last paths on one node, and does not ask again if other tasks hold that node's memory. A new leader learns anew that the traces lack room.
