# A test of a recovery beside hanging disks failed now and then

Found by the full test run at 5c5cda46, on a machine with a load of about 60. The cause was found by a developer, a model.

- **How it showed:** `RecoveryRaceTest.aMajorityWhoseDisksAnswerAgainWaitsForItsSuccessor` timed out while it waited for the survivor's draft. It did not recur in 92 runs.
- **Cause:** the test was wrong. It hung every sync outside the survivor's folder, but the register of its marks lies *beside* that folder. A member writes that just after it has caught up, which is the moment for which the test waits.
  So on a busy machine the survivor's own disk hung too, and no member could found the catalog. With those writes held up until the test's hang begins, it timed out in the same line.
- **A second way to fail:** if only the followers were caught in that write, the members' own founding got through. The test took its draft for the recovery's, and let the disks go too early. That showed once, after the first was mended.
- **Wrong guess:** that a `Read` waited for a follower's lock. It takes that lock only to mend an unusable copy, or after a move that has failed.
- **Fix:** the test hangs the syncs on the other members' disks, and holds only a draft that is made under the recovery's list. Its assertions and limits are the same. It passes with the writes held up as above.
  Someone else has yet to check it.
- **Found on the way:** [a recovery gave up on a member that was closing](recovery-refused-a-closing-member.md).
