# stress-K16

Known before, and made real by the tester `stress`, a model. With two kills of its driver, `--time-limit 30` ended a job after 90 s.

**Cause.** The limit was a timer in the driver, and each new driver started it anew.

**Fix.** When a job with a limit first asks for a task, which shows that its model has been read, the leader notes the job's age in the catalog
(`JobNotes`). Each later driver is told how much is spent, and has at least 2 s, in which it learns what the tasks have found. The job's age would have been
simpler, but time in the queue does not count.

**Tests.** `ChangeOfLeaderTest.aTimeLimitOutlastsDriversAndLeaders`, `ClusterJobTest.whatEarlierDriversHaveSpentCountsAgainstTheTimeLimit`.

**Cost.** Two small writes for each job with a limit, under the new keys `notes/`. `Order.Drive` has a new field. The clock is the cluster's running time, so time without
a leader does not count, and a change of leader may lose 5 s.

**Not changed.** A model that grows through a test for zero still runs until a limit ends it. Boundedness is undecidable with such tests.

A second look found no way to prove this one unbounded: each lap is longer than the last, so no path repeats, and a proof would need an invariant over laps. To stop it sooner without a proof would refuse finite models that look the same for
their first thousand laps. It still ends once it is on disk, as too slow and above its `Ceilings`.
`UnboundedTest.growthThroughTestsForZeroIsFound` is expected to fail.

The case times its own restarts too. On a busy machine it once took 66 s and so showed the bug, though the node's log had the job failing at an age of 31.7 s, before the second kill.
