# A member that missed two replacements never counted again

Case `operator-member-with-old-file-never-counts`, found by a tester that is a model.

**How it showed.** n1 was down while both others were replaced. With its old connection file it waited for them for good, though the leader called it.

**Cause.** A caller's members were ignored unless their generation was later.

**Fix.** Each call carries the caller's standing, and a newer roster is stored.

**Test.** `OlderMembersTest.aMemberThatMissedTwoReplacementsNeedsNoNewConnectionFile`.

The rules and their costs are in [old-members.md](../old-members.md).
