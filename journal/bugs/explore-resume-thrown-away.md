# A deep search dropped its checkpoint

Case `explore-resume-thrown-away`, found by a tester (a model).

- **How it showed:** Resumed with three threads, it reported `resumed_states: 0`.
- **Cause:** Once the scout had found stretches, the search always started from the beginning.
- **Fix:** It does so only if it has restored nothing and has done little: at most twice its work until the scout ended, and a second for each useful owner. Otherwise it loads its last checkpoint under the new encoding. A batch of table pieces says whether its groups are regions, and pieces of the other kind are routed singly. If the scout had to widen the counters, the checkpoint does not fit, and the search stays as it is.
- **Test:** `ScoutingTest.aSearchThatResumesOnMoreCoresKeepsItsCheckpoint`, and `SimulationTest.aDeepGraphIsSearchedInStretchesWhateverFails` for the counts.
- **Cost:** One more load of the checkpoint, and the work since it. One byte in each batch of pieces; checkpoints are only read by their own build.

My first fix did not scout after a restore. The case passed, but one early fault left a deep search on one core for good, and the simulation no longer reached its stretches.
