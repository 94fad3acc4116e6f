# `--method` was ignored after an interrupted check

Case `zones-method-ignored-after-interrupt`. Found by a tester that is a model.

- **How it showed:** A check with `--method zones` went on with the slow search on diagrams that the user had just ended.
- **Cause:** A local run was named by its task alone, and a checkpoint brings its own encoding. On a cluster the method is part of the name.
- **Fix:** A method that forces a form of states is part of the local name too. Comparing the checkpoint's encoding with the method would be wrong, since a search may turn to another of its own accord.
- **Test:** `LocalExplorerTest.aCheckThatAsksForAnotherFormOfStatesLeavesTheCheckpointToOneThatDoesNot`.
