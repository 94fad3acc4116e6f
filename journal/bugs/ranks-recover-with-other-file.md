# A recovery ranked below an earlier one that was run with another copy of the connection file

Case `ranks-recover-with-other-file`. It is what the fixes of two cases left, which the testers `keel` and `ledger` found. The fixer `ranks` showed it on separate processes. All three are models.

- **How it showed:** A catalog was recovered twice, lost its member, and was started empty on another node with a copy of the connection file. The member came back and superseded it, with 3 of 3 new results.
- **Cause:** One number was both a generation's rank and its first term. Terms must leap by 1,000 at each recovery, so they run ahead of the clock by an amount that only the lost copy knew.
- **Fix:** `Generations` keeps the two apart in that number: the second of the recovery in the high 30 bits, the first term in the low 33. Both are at least those of all that the command knows.
  Terms are what they were. Stored generations have no high bits, so they open as before, and [rank by the time that they tell](plumb-rollback-recovery-ranks-below.md). Of two leaders, a census takes the later generation, whose terms may now be lower.
- **Tests:** `SupersededCopyTest.aRecoverySupersedesTwoRecentOnesThatItsCopyHasMissed`, which was expected to fail, `aCopyWithHigherTermsGivesWayToALaterRecoveryAndCanJoinIt`, and `GenerationsTest`.
  The first two fail without the high bits. The case loses 0 of 3.
- **Weighed and dropped:** A clock for terms that runs four times as fast wears the head start off, but leaves some minutes after each recovery. A smaller leap gives up the margin against terms that were used.
- **Cost:** A generation's folder has a name of 18 or 19 digits. The high bits last until 2060, and then terms rank as before.
- **Left:** Recoveries that know nothing of each other have only their machines' clocks in common. If the later one's clock is behind by more than the time between them, it ranks lower.
  `GenerationsTest.aLaterOneRanksHigherThoughItsClockIsBehindAndItKnowsNothingOfTheFirst` is expected to fail.
- **Checked** by `check`, a model, by reading. `aRecoverySupersedesAllThatItsOperatorHasNoted` now starts from a note that is a day ahead. That keeps it as strict: from an empty note, the clock alone would pass it now.
