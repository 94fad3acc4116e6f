# Many violated invariants behind one wide step filled the heap

Case `stress-many-wide-traces-fill-heap`. Found by the tester `stress`, a model.

- **Showed:** 7,000 valves with an invariant each: exit 3, out of memory, for three states.
- **Cause:** Each goal had its own copy of the marking and of the step, and limits counted only moves.
- **Fix:** `SightingLog` keeps markings for the first goals only, also in the workers' reports. `FiringBudget` and `Witness.MAX_FIRINGS` limit the transitions in traces to what a
  result could name. Goals that end in one state share their path, and steps are held unboxed. Composition, which failed likewise on a filter for each invariant and level,
  drops those after use if they are many. A search for paths that overflows the heap or the stack costs only the paths.
- **Test:** `ExtremeTasksTest.manyGoalsOfALargeNetAreReportedInSmallMessages`, and `ExtremeModelsTest` by both methods.
- **Cost:** Once the markings of goals have 2,097,152 places in all, later goals are sought without guidance. Composition takes time for invariants times instances: 45 s for
  4,000 of each on a busy machine.
