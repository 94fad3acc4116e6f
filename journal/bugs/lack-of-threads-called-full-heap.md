# A lack of threads was reported as a full heap

Left over from the case `public-waits-use-up-threads-and-fail-jobs`. Found by a tester, which was a model.

- **How it showed:** A job on a node that could start no thread failed with "Java heap space", for which the manual advises a larger heap.
- **Cause:** `ClusterJob` replaced the message of any `OutOfMemoryError`.
- **Fix:** It passes the job's own message on.
- **Test:** `ClusterJobTest.aDriverThatBreaksDownNamesWhatItLacked`.
- **Cost:** None. The message may now name a configuration too.
- **Later:** The job still failed for good, since its few tries followed each other at once. A driver or a task that lacks threads now has 60 tries on a cluster, with growing pauses.
  Tests: `DriverFailureTest.aJobOutlastsTenSecondsInWhichItsNodeCanStartNoThread` and `aTaskOutlastsAMinuteInWhichItsNodeCanStartNoThread`.
- **Since replaced:** [All threads now start patiently](breakfaults2-thread-shortage-strands-jobs.md#the-second-form), which needs no further tries and has other tests.
