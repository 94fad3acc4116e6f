# Open: a recovery beside hanging disks once did not begin within a minute

Found by the full test run at 5c5cda46, on a machine with a load of about 60.

- **How it showed:** `RecoveryRaceTest.aMajorityWhoseDisksAnswerAgainWaitsForItsSuccessor` timed out while it waited for the survivor's draft. The test does not show whether the command had failed or was still waiting.
- **Cause:** unknown. It did not recur in 92 runs of that part, 28 and then 64 at once; in the first 28 the draft began after 12.3 to 12.6 s. A guess, not checked: a follower's disk hung while it held the lock that a `Read` needs, and `RecoveryCommand.READ_TIMEOUT` is the same minute.
- **Fix:** none. The test is unchanged.
