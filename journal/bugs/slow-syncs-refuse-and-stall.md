# Slow syncs refused submissions, and stopped elections and newcomers (N33)

- **Found by:** the authors of 0.7.0, and a tester's leads; all models.
- **How it showed:** With syncs of 4 s, half of the submissions got 503, and no stand-in could join. With 7 s no leader was elected. `catalog recover` took a catalog that served for stalled.
- **Cause:** Fixed timeouts on calls that wait for one sync or for many.
- **Fix:** [They follow the measured time](../slow-syncs.md#waits-that-follow-the-disk) of a write or a sync.
- **Test:** `DiskPaceTest`, the last two tests of `SlowSyncTest`, and `RemoteJobServiceTest.aCallWaitsLongerWhileTheMembersDisksAreSlow`.
- **Cost:** A disk that hangs after it has been slow is given up 20 syncs later. A newcomer whose disk hangs is given up after 50 s, where it was 20.
