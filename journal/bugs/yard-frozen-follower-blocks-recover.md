# `recover` refused beside a follower whose disk hung

Case `yard-frozen-follower-blocks-recover`, found by a tester that is a model. It came with the fix of `mast-recover-skips-frozen-follower`.

- **How it showed:** One follower's disk froze and the leader died. Nobody was elected, but `recover` said that a majority is alive.
- **Cause:** The frozen follower now answered looks, and counted as admitted, although it could store no vote.
- **Fix:** Without a leader the command checks the disks first, and only members that finish a write count towards the majority.
- **Test:** `HungDiskTest.aFollowerWhoseDiskHangsMakesNoMajorityAgainstARecovery`. The case passes.
- **Its form `FROZEN=leader`:** See `bugs/yard-member-hung-in-election-blocks-recover.md`.
