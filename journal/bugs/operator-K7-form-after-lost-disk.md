# `cluster form` after a lost disk won against a second member

Case `operator-K7-form-after-lost-disk`, found by a tester that is a model.

**How it showed.** A catalog grew to two, n1 lost its disk, and was formed again from the first connection file. 5 of 5 results were 404.

**Cause.** The new copy was a sole member's, and won as in [operator-K7-backup-into-two](operator-K7-backup-into-two.md).

**Fix.** The same, with the same remainder. The formed copy has the cluster's certificate, so it is an old disk and no foreign one.

**Test.** `OlderMembersTest.theOnlyMembersBackupGivesWayToASecondMember`, formed again.

The rules and their costs are in [old-members.md](../old-members.md).
