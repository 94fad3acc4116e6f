# `catalog recover` kept a member that had no room for the new copy

Case `mast-recover-keeps-member-without-room`. Found by the tester `mast`, which is a model. 22f48e5 has it too.

- **How it showed:** The command exited 0, the member could never take the copy, and further recoveries were refused. If that member had the best copy, each recovery failed.
- **Cause:** The probe wrote one byte.
- **Fix:** The probe tells the free bytes. A node with fewer than the best copy's files take counts as one that cannot write, and lends its copy to the member with the most room. If no node has that many, all may try, since the new copy may be smaller.
- **Test:** `RecoveryDiskTest.aRecoveryLeavesOutAMemberWithoutRoomForTheCatalog`. With the fix undone, so that one byte is room enough, both of its cases were seen to fail: the tight member is kept.
  The test fakes the reply to the probe, so it does not check how a node measures its free bytes.
- **Left:** The command still reports success once a leader is elected, before the others have the copy. So a disk that fills after the probe stalls the catalog until it has room or its node is stopped.
  `RecoveryDiskTest.everyMemberThatARecoveryReportsHasTheCopy` is expected to fail for this.
