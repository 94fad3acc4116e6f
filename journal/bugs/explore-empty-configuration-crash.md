# A configuration without places ended a timed search

Case `explore-empty-configuration-crash`, found by a tester (a model).

- **How it showed:** `internal error: / by zero`.
- **Cause:** `Lap` divided by the length of the present marking, and an error of the scout ended the attempt.
- **Fix:** It adds up the places of its samples, which is also right where configurations differ in size. A scout that fails is dropped.
- **Test:** `DeepSearchTest.aWalkMayStayInAConfigurationWithoutPlaces`, `ScoutingTest.aSearchGoesOnWithoutAScoutThatFails`.
- **Cost:** None.
