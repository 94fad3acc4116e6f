# One flipped bit made a member of three serve alone

Case `operator-damaged-log-serves-alone`, found by a tester that is a model.

**How it showed.** A bit flipped before the entry that added n2. n1 started first, led alone, denied 5 results, and lost the 5 that it then acknowledged.

**Cause.** The members were taken from the cut log, though the `group` file had all three.

**Fix.** The log's members count only if their entry lies after the roster's.

**Test.** `OlderMembersTest.aLogThatIsCutBeforeTheOthersJoinedWaitsForThem`.

The rules and their costs are in [old-members.md](../old-members.md).
