# A mode that is entered for the first time may drop its base's invariant

A lead from a tester that is a model, seen on the real command. **Still open: no fix was tried, for lack of time.**

- **How it shows:** The old model has a mode that is never entered, and that removes an instance with its invariant. The revision enters it, gives it the instance back, and writes `remove invariant`. `--new-only` exits 0.
- **Cause:** Only a configuration with a new name is held to its base. An old one is compared with its old self, which lacked the invariant.
- **A likely fix:** In `Weakenings.between`, hold a configuration that the old model did not enter to its base too.
- **Test:** `ComparisonTest.aModeThatIsEnteredForTheFirstTimeIsHeldToItsBase`, expected to fail.
