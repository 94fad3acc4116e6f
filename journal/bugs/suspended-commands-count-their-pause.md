# Suspended commands counted their own pause against the nodes

A lead of a tester, which is a model. It has no case.

- **How it showed:** By reading. One `cluster up` that was suspended for 93 s still succeeded: the pause must fall while it awaits an answer.
- **Cause:** `cluster up`, `cluster down`, the `catalog` commands, the retries of an export and each request timed their patience with a plain stopwatch.
- **Fix:** They use `AwakeClock`.
- **Test:** `AwakeClockTest` tests the clock, and `ArchitectureTest.commandsThatWaitForNodesDoNotCountTheirOwnSuspension` that they use no plain stopwatch.
- **Cost:** None.
