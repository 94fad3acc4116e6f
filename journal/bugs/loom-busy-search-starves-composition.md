# A search that was busy with one marking never gave composition its turn

Case `loom-busy-search-starves-composition`, found by a tester (a model). The release has it too.

- **How it showed:** A revision with 2^34 steps in one marking is composed in a second on an empty store. After yesterday's revision had been explored, it took minutes or got no verdict.
- **Cause:** `MethodRace` waited for the search's reported time, and workers report only between pieces of work.
- **Fix:** `SearchCost` counts the time in which a search was free to work but reported nothing, once that is over 1 s. This makes trials fall due, and gives composition its share of a single core.
  After 10 s of silence the forecast is dropped, since three times a long forecast would outlast the 120 s after which a run counts as stuck. Forecasts are still made of reported time only.
- **Test:** `MethodRaceTest.aSearchThatReportsNothingHoldsNoCompositionBackEvenOnOneCore`, which hangs without the fix. Both models of the case answer in about 4 s with one thread, with two, and on three nodes.
- **Cost:** A search that is silent for another reason, such as a long restore, may meet a trial of composition earlier.
