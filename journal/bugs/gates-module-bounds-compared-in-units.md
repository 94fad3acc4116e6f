# A module's bounds were compared as numbers of two units

Found by a tester that is a model.

- **How it showed:** With `--accept unit`, a looser bound passed and an equal one was stopped.
- **Cause:** Written bounds had no unit. A module whose numbers stayed the same was not even looked at.
- **Fix:** If the units differ, every module is compared, with each time in microseconds. A parameter is not scaled, since it is a real time on both sides.
- **Test:** `AcceptancesTest.theBoundsOfAModuleAreComparedAsTimesInAnotherUnit`.
