# A later repair forgot that some transitions had fired

Case `trecover-later-repair-forgets-fired`. Found by a tester that is a model, in [the new repair](../recovering-a-share.md) before any release.

- **How it showed:** After three kills in turn, an untimed search said of 24 forced transitions that they never fire. Its counts were right.
- **Cause:** A repair expands some states again without hints, and notes what fires there. The next repair dropped those notes together with the inherited counts.
- **Fix:** It takes away only the numbers.
- **Test:** `PackedRepairTest.aLaterRepairForgetsCountsButNoTransitionThatHasFired`.
- **Cost:** None.
