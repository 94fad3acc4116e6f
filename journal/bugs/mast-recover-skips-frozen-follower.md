# `catalog recover` gave up the best copy on a follower whose disk hung

Case `mast-recover-skips-frozen-follower`. Found by the tester `mast`, which is a model.

- **How it showed:** The command exited 0 with a lagging member's copy, and named the running follower as if it were dead. Three of five results were gone.
- **Cause:** One thread answered all calls, and the leader's last append held it for as long as the disk hung.
- **Fix:** Calls that only read have a thread of their own. A look can still hang, in a read or behind Ratis's lock while it stores a term. So the command pings the silent nodes, and changes nothing while one of them runs.
- **Tests:** `RecoveryDiskTest.whatOnlyAMemberWhoseDiskHangsHoldsIsRecovered` and `nothingChangesWhileAMemberRunsAndCannotTellWhatItHolds`.
- **Cost:** Each call passes through one more thread. A recovery takes up to 3 s more if a machine is silent.
