# `recover` refused beside a follower whose disk was full

Case `winch-full-follower-blocks-recover`, found by a tester that is a model.

- **How it showed:** A follower's syncs failed, and the leader died before the next write. Nobody was elected, but `recover` said that a majority is alive.
- **Cause:** A vote that cannot be stored does not end a run, so the follower stayed admitted. Its probe answered 0, which counted as a finished write.
- **Fix:** Only a probe that succeeds counts towards the majority. That is safe only since a member that is left out is [fenced](winch-recover-beside-hung-majority-loses-results.md).
- **Test:** `RecoveryDiskTest.aFollowerThatCannotStoreItsVoteMakesNoMajorityAgainstARecovery`, seen to fail before. The case passes.
- **Not changed:** Such a follower logs only Ratis's own errors, and no line of the manual's table of stalls.
