# A short lack of threads on a driver cost a job its verdicts

Case `breakfaults2-thread-shortage-drops-verdicts`. Found by a tester, which is a model.

- **How it showed:** The job ended `complete`, with all nine properties undecided.
- **Cause:** Java reports a lack of threads as a lack of memory, so the driver counted the states again without the claims.
- **Fix:** The driver fails, and the cluster tries another.
- **Test:** `PartlyJudgedTest.aLackOfThreadsCostsTheDriverAndLeavesNoClaimUndecided`
- **Left:** By reading, a search that cannot start a thread may still go to disk.
- **Since replaced:** [All threads now start patiently](breakfaults2-thread-shortage-strands-jobs.md#the-second-form), which needs no further tries and has other tests.
