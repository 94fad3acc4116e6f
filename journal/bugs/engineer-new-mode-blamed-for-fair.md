# A new mode is blamed for an old `fair` line

- **Case:** `engineer-new-mode-blamed-for-fair`.
- **Found by:** A tester, which is a model.
- **Showed:** `Night extends Day {}` was unsure: "fair gripper.grip is new in Night".
- **Cause:** A module's line was looked for in the same configuration of the old model.
- **Fix:** `NewAssumptions` accepts a line that the module had, unless an old instance gains it. The first version accepted too much: see `breakgate-new-alarm-hides-endless-retry`.
- **Test:** `ObligationsTest.aModulesOldFairLineIsNotNewWhereTheModuleIs`.
- **Cost:** None.
