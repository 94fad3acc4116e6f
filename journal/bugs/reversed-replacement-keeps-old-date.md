# reversed-replacement-keeps-old-date

- **Found by** the tester `vault`, a model, by reading. Reproduced in one process only. No release has it.
- **Showed:** a member that was down while a was replaced by d, and d by a, and then caught up by snapshot, kept its old `Roster.since`. A disk from between the two changes outdated it.
- **Cause:** a roster's date moved only when its members differed.
- **Fix:** a member that has caught up takes the later date of its leader's roster, if the members are the same and its own log has reached that date in the leader's term.
- **Test:** `OlderMembersTest.aMemberThatMissedAReplacementAndItsReversalDatesItsMembersAfterBoth`.
- **Cost:** none. The date is taken at the next survey, up to 2 s after catching up; a member that becomes the leader before that keeps the old one until it follows again.
