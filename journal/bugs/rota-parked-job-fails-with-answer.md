# rota-parked-job-fails-with-answer

**Found** by a tester that is a model. A regression of b75c760; 22f48e5 does not have it.

**How it showed.** On one healthy node of one core, 60 jobs with `--time-limit 20` shared a task of 13 s. Five to eight ended as `failed`, "while the job waited for a node",
without the counterexample, although the task had been answered.

**Cause.** A parked job needs a driver's seat again when it is woken, and drivers that replay traces do not yield theirs. `Drivers.endOverdue` ended every job without a driver shortly
after its limit, whatever it waited for. It was meant for a job that no node may drive.

**Fix.** It ends a job only if, for the whole grace, no node is usable or the job's `Suspicion` allows none of them. A job that waits only for a seat gets its driver late, which ends it with what the tasks found.

**Test.** `BusyDriversTest`, which fails without the fix. `OrdinaryFaultsTest.theTimeLimitEndsAJobThatGetsNoDriver` still holds. The case passes: all 60 show the counterexample.
A first test copied the case's 60 jobs and passed without the fix, since simulated drivers leave their seats right at their limit. Now jobs without a limit hold the seats.
The simulated driver has no counterexamples, so the test asserts who ended the job.

**Cost.** As in 22f48e5, such a job ends after its limit, by as long as it waits for a seat. No format changes.
