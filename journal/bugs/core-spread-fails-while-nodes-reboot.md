# A `--spread` job failed for lack of memory while some of its nodes were down

Case `core-spread-fails-while-nodes-reboot`. Found by the tester `core`, which is a model: seconds after a machine went down, a spread job with a
property failed for good, where the same job without `--spread` waited and completed.

**Cause.** A spread run was never thought able to take more nodes, even while it had fewer than it had asked for.

**Fix.** Such a run waits for missing nodes like any other, for up to 5 minutes.

**Test.** `SchedulingTest.aSpreadTaskThatNeedsALostNodesMemoryWaitsForIt`.

**Cost.** That wait, where the job would have gone to disk at once.

The case's `run` passed even before this fix, once a model whose properties do not fit kept its counts. The job then still lost its verdicts instead of waiting.
