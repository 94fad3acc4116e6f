# A job overran its time limit while it waited for a seat (KH14, first part)

- **Found by** a tester (a model) of an earlier release. It was a known issue.
- **Showed as** a job that had given up its seat, and stayed open past `--time-limit` for as long as all drivers were busy.
- **Cause.** Only a driver can end a job with its findings, and an overdue job got no more seats than others.
- **Fix.** It may take one of the extra seats that only express jobs had.
- **Test.** `BusyDriversTest.aJobThatWaitsForASeatEndsAtItsTimeLimit`, which was an expected failure. It was not shown on separate processes.
- **Cost.** A node may briefly hold more models. The job's model must still be read again, and the overrun from thousands of traces remains.

**Later.** On its node such a job still waited for other models to be read. At its limit its steps now also run on a thread that only overdue jobs use, so it keeps its findings.
Test: `ClusterJobTest.anOverdueJobEndsThoughItsNodeIsTooBusyToReadItAgain`, which was an expected failure.
