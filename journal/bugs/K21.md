# Paths were stored without being replayed

Case `K21`, found by a reader of the code (a model).

- **How it showed:** Only by reading. No engine is known to give a bad path, so the test hands the planner one.
- **Cause:** Only a composition's paths to goals were replayed before `Planner.keep`. A bad path from a search, from a kept graph or of a property would have failed every later job.
- **Fix:** `PathCheck` replays all paths of an outcome. An explored outcome that fails is not stored, a kept graph whose answer fails is passed over, and a composition that fails leaves the task to exploration.
- **Test:** `WarmStoreTest.anExploredPathThatDoesNotReplayIsNotStored` and `aKeptGraphWhosePathDoesNotReplayIsNotUsed`.
- **Cost:** One more replay of each new path.
