# The scout filled the heap

Case `explore-scout-fills-heap`, found by a tester (a model).

- **How it showed:** A line with 12,000 places passed with `--memory 120m`, and failed with 500m.
- **Cause:** `RegionFinder` held a dense square matrix in no account, and any error of the scout ended the attempt.
- **Fix:** The rows are sparse. They, the effects, the lap's samples and the trial's path are charged to the pool. A scout that fails is dropped. A search that runs out of memory beside a scout goes back to its checkpoint without one.
- **Test:** `DeepSearchTest.regionsOfManyPlacesAreFoundWithinAnAccount`, `ScoutingTest.aSearchGoesOnWithoutAScoutThatFails` and `aScoutGivesUpItsMemoryToTheSearch`.
- **Cost:** None measured. The regions are the same.
