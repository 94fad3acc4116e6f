# A new mode drops the inherited property that it breaks

- **Case:** `engineer-new-mode-drops-property`.
- **Found by:** A tester, which is a model.
- **Showed:** `Worn extends Normal` had a slow press and `remove property quick`, and passed `--new-only`.
- **Cause:** A configuration was compared with its base for invariants only.
- **Fix:** `InheritanceGaps` works on every inherited obligation: properties with their bounds, what top-level properties read, and required inputs.
- **Test:** `ObligationsTest.aNewModeIsHeldToThePropertiesOfItsBase` and `aNewModeThatSwapsAModuleIsHeldToWhatTheFirstOneHad`.
- **Cost:** A new mode whose arguments loosen a bound is unsure.
