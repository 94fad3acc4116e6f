# A crash during a restore left the cluster with half of the backup

Case `admin-restore-crash-serves-half-catalog`, found by a tester that is a model.

**How it showed.** The member with the backup was killed while the others got their copies. They formed the catalog of before a replacement with a former member, and denied 21 of 26 results.

**Cause.** As in [admin-wiped-member-revives-old-members](admin-wiped-member-revives-old-members.md).

**Fix.** The same.

**Test.** `OlderMembersTest.aMemberThatIsCatchingUpCallsInNoFormerMembers`.

The rules and their costs are in [old-members.md](../old-members.md).
