# A recovery took a member that was closing for one that cannot read its folder

Found by a developer, a model, while it looked for [another cause](recovery-race-timed-out-once.md).

- **How it showed:** `catalog recover` failed with `nodes that may have a copy cannot read their folders`, though the survivor's disk had only been slow for some seconds. Beside another source it would have been left out of the new members.
- **Cause:** members without a leader try a founding, which closes them. One that needs over 2 s for that refuses a `Read`. A founder tries again, and the command did not.
- **Fix:** the command asks such a member again, for as long as its disk answers a probe.
- **Test:** `RecoveryRaceTest.aRecoveryWaitsForAMemberThatIsClosingItsCopy`, which failed with that message before.
- **Cost:** 2 s more for a recovery beside a closing member whose disk hangs.
