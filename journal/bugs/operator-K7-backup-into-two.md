# A sole member's backup won against a second member

Case `operator-K7-backup-into-two`, found by a tester that is a model.

**How it showed.** A catalog grew to two, and n1 restarted on its backup from before. n2 set its whole copy aside: 5 of 5 results were 404.

**Cause.** Only a group of three knew a group of one for its own past, and the backup's own election made its log seem the later one.

**Fix.** Rosters are ordered by the entry that changed them. With the present connection file n1 waits for n2. With the old one it stands only after an election timeout, and n2, which surveys ten times a second while it has no leader, reaches it first. **Left:** with the old file and n2 down, n1 serves until n2 is back, and what it acknowledged is then set aside with an error in the log. Nothing that n1 can see differs from a plain restart of a sole member.

**Test.** `OlderMembersTest.theOnlyMembersBackupGivesWayToASecondMember`; what is left, `UnavoidableLossTest.anOlderDiskWithItsOwnFileLosesNothingWhileTheOthersAreDown`, expected to fail.

The rules and their costs are in [old-members.md](../old-members.md).
