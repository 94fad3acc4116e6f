# Five broken revisions passed the first further checks

Cases `breakgate2-hold-mode-hides-collision`, `breakgate2-mode-between-splits-probe`, `breakgate2-one-part-hides-the-other`, `breakgate2-pause-mode-hides-jam` and `breakgate2-probe-forgets-fair`.
Found by a tester that is a model. Only 6fb1b23a and the next few commits have them.

- **How they showed:** Each revision moved a new fault behind an old urgent switch, and exited 0.
- **Cause:** The claim was restated for the next mode, and excused wherever that was impossible or the old model failed it.
- **Fix:** [Another design](../trial-of-urgency.md), in which the claim stays as it is and the switch waits.
- **Tests:** In `HiddenBehindOldSwitchesTest`: `aJamMayNotComeAfterAModeThatHoldsTheLine`, `aWaitMayNotBeSplitAmongModes`, `aPauseThatHasAlwaysStoppedThePressMayNotHideAJam` and `aFairLineExcusesNoEndlessRetry`.
  They are shorter than the cases, and were not run on the first design. The cases showed there, and now pass.
