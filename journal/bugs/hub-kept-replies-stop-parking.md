# Large answers at the leader kept new owners from a driver

A lead of the tester `hub`, which is a model.

- **It showed:** In the simulation, with 18 MB of answers kept for unfinished jobs and all drivers' seats taken, a new owner's tiny job was not read. On a real node, with 32 jobs that each had five traces of 100,000 steps, it was still queued after 40 s. With the fix it ended at once.
- **Cause:** Once the leader kept 16 MB of its 32, no job gave up its seat, lest it lose an answer that the leader has no room for.
- **Fix:** That holds only for jobs whose next driver would not look in the store: those with `--no-reuse`, `--spread` or a forced method.
- **Test:** `StarvationTest.largeAnswersThatTheLeaderKeepsDoNotKeepANewOwnerOut`.
- **Left:** If all seats are held by such jobs, a new owner still waits for one to end: `largeAnswersKeepNoNewOwnerOutAmongJobsWithoutReuseEither` is expected to fail. To park those too could make them compute the same answers for ever.
