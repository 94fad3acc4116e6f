# A walk failed `fair_path_exists` in one mode, and the others passed

Case `proofs-fair-path-fails-in-one-mode-only`. Found by the tester `proofs`, a model.

- **Showed:** With `--verdicts-only`, a new failure in a second mode got through the gate.
- **Cause:** One question stands for the whole graph, and its first failure closed it. Only a whole count asked again for each mode.
- **Fix:** `FairPathSites.inDoubt` leaves every other mode that may be entered undecided, whoever has failed the question. So a count follows.
- **Test:** `OpenAnswersTest.aRunThatEndsWithoutAFairPathLeavesTheOtherModesUndecided`, `CutOffSourcesTest`.
- **Cost:** Such a faulty model is counted for up to the minute that its other verdicts get.
