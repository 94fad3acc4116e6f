# A member that became the only one had no spare for up to a minute

Case `safe-new-sole-member-lacks-spare`, found by a tester that is a model.

**How it showed.** After `catalog replace` of the only member, one flipped bit in the successor's snapshot within its first minute lost the catalog.

**Cause.** The spare was updated at a start, a snapshot and the minute's check, but not when the members changed or a snapshot arrived.

**Fix.** `TableMachine` updates it then too. After an arrival it compares every file, since another member's files may have the same names. A change of members only
adds missing files, since every new term passes through there. A failure is logged and left to the minute's check, so that it cannot end the member's run.

**Test.** `DamageTest.theSuccessorOfTheOnlyMemberHasASpareBeforeItAcknowledgesAWrite`. The case passes.

**Cost.** The successor's first writes wait for the copy, which held up writes within its first minute before. Tried up to 206 MiB. No format changes.
