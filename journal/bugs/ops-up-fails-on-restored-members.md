# `cluster up` failed on a backup from before the cluster grew

Case `ops-up-fails-on-restored-members`, found by a tester that is a model.

**Cause.** It waited for the members of the connection file to catch up, though the restored catalog had fewer.

**Fix.** It first waits for all nodes to join, then asks the leader for the members, adds any that are missing, and waits for those.

**Test.** `LocalClusterTest.aBackupFromBeforeTheClusterGrewIsGrownAgain`.

**Cost.** One more round of calls in each `cluster up`.
