# A search on disk took the verdict from a composable model

Case `forge-spilled-search-starves-composition`, found by a tester (a model). It is a regression from `bugs/stress-K14.md`.

- **How it showed:** A revision that is composed in seconds on an empty store got no verdict on a warm one: its search went to disk and ran on.
- **Cause:** The composition ran out of memory beside the search, and `MethodRace` took that as final. Such a search used to fail first, and leave all memory to the composition.
- **Fix:** Such a composition gets one last chance, once the search is out of room or has lent its memory (`Exploration.borrowMemory`). A search on disk lends it by dismissing its workers,
  and goes on from its checkpoint if the composition does not answer. Waiting for the search to fail would not do, since that may take days.
- **Tests:** `MethodRaceTest.aCompositionThatLackedMemoryGetsThatOfASearchThatIsOnDiskOrHasFailed`, `aSearchGetsItsMemoryBackFromACompositionThatFailsAgainOrIsSlow`, and
  `SimulationTest.aSearchOnDiskThatLendsItsMemoryIsCountedRightWhateverFails`. They use the new method, so they were not run without the fix. The case passes; it was not tried on a cluster of processes.
- **What failed:** The new simulation test first used states of four times a node's memory. Of 200 seeds, 3 then reached the limit on disk with loans, and 13 without, and none gave a wrong count. It now uses 2.5 times.
  One run of the case, with `N=78` on one overloaded core, met its time limit of 60 s; the empty store took 57 s there.
- **Cost:** The warm store takes 13 to 19 s, against 3 s on an empty one. A task whose composition does not fit even alone is composed once more, and its search on disk repeats the work since its last checkpoint, or all of it if it has none.
