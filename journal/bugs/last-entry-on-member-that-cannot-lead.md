# The last entry lay only on a member that could not lead, and stalled the others

Left open by `operator-K12-full-disk-cannot-vouch`, which a tester that is a model found. The second form was found by reading.

**How it showed.** After a restart of all, nobody was elected while the member with the longest log had a full disk. The same held for a leader whose log alone ended with its own removal.

**Cause.** Nobody votes for a log that is shorter than the best that it was shown, and only a leader sent entries.

**Fix.** A member that needs those entries asks their holder for them (`Request.Tail`), stops, adds them to its own log as a file (`LogTail`), and starts again. Only a log
that the holder's continues is made longer, so it ends as if the old leader had reached it.

**Test.** `IoErrorTest.aMemberThatCannotWriteAndAloneHoldsTheLastEntryStallsNobody` and `whatOnlyAMemberThatCannotWriteStillHoldsIsKept`;
`RepeatedChangeTest.aPowerCutWhileOnlyTheLeaderHoldsItsOwnRemovalStallsNobody`.

**Cost.** One more restart of the run for each missing file of the log, and a new call in the node protocol.

**Rejected.** Going on without the entry if it lies beyond the holder's mark: the mark is not synced, and the second test has a write that would be lost.

**Left.** Nothing is sent if no other log is a beginning of the holder's, or if the holder has purged what they lack. They then wait until it has room.
`IoErrorTest.aMemberThatCannotWriteAndAloneHoldsASnapshotStallsNobody` shows the latter, and is expected to fail.
