# A small property was undecided because another fitted nowhere

A known issue, left by `breakeng2-giving-way-loses-finding`, whose tester and fixer are models.

**How it showed.** One `leads to` ran out of memory, and every property that came after it was undecided.

**Cause.** A lack of memory leaves the sets unfit for use, and so ended the judge. Each new attempt began with the same property.

**Fix.** Both methods count again, and judge all claims that still wait, without the one that failed (`WaitingClaims`). Then they fail as before, so the remedies for memory still follow.
An exploration does this only once the disk has not helped. The judge now skips a single settled claim of a local property too.

**Tests.** `JudgingMemoryTest.aClaimThatComesAfterOneThatLacksMemoryIsJudged`, and `PropertiesOnDiskTest.aPropertyIsJudgedThoughAnEarlierOneFitsNowhere`. Both were seen to fail before.

**Cost.** One more count for each claim that lacks memory. With hundreds of those, a check takes long to call them undecided. `--time-limit` gives the verdicts so far.

The same for the disk is in `property-behind-one-that-fills-the-disk.md`.
