# A sole member on an older disk cannot tell

Case `operator-K7-sole-older-disk`, found by a tester that is a model. **Fixed on a machine that has stayed up, and open after its restart.**

**How it shows.** A catalog of one restarts on an older copy of its folder, and denies the results since.

**Cause.** The mark of the last acknowledged write lay on the same disk.

**Fix.** A [note in the machine's memory](../notes-in-memory.md) has it too. The member waits for the later disk, or for `catalog recover`. So do several members whose disks have all gone back, which used to revive revoked tokens.

**Test.** `NotedWritesTest`, and `TokenHistoryTest.noRevokedTokenReturnsWithSnapshotsOfAllDisksOnMachinesThatStayedUp`. The case passes.

**Cost.** Whoever puts back a whole data folder, or a catalog without emptying `DATA` as the manual says, must now run `catalog recover`.
Two tests each of `TokensTest` and `LocalClusterTest` restore in these ways. They now start as on a restarted machine, with the same steps and demands.
The case `breakcat2-linked-data-folder-revives-token` takes the very steps of this one, and expects a start. It needs that command now.

**Why no fix exists after a restart of the machine.** All that the node can read went back with the disk, so its start is the same, byte for byte, as the start that followed the backup, where it had to serve. The clock shows only that time has passed, as after a holiday. Considered and dropped: a file's inode (a disk image keeps it, and a moved folder does not); a mark outside `DATA` (a restored machine takes it along, and the documented restore would stall); asking workers or clients (the case has none that outlive the node, and they could only tell of the loss). Even a perfect check could not give the results back: there was one copy.

**What was done.** The member logs when its copy last changed each time it starts to lead. It never leads in a term again.

Where another node has seen a later position, its word is now written to the catalog as a gap. All tokens end, and the reply for an unknown job says that it may be missing, and since when
(`MemberNodesTest.aWitnessOfTheOnlyMembersOlderDiskEndsItsTokensAndItsSilence`). Its status stays 404: nothing tells a lost id from a mistyped or expired one, and the disk may never return.
Until the witness has called, some seconds after both are up, the reply is as before. Clients remember no position, so they are no witnesses.

**Test of the rest.** `UnavoidableLossTest.theOnlyMemberOnAnOlderDiskDeniesNothing`, expected to fail.
