# An urgent switch hides a jam from a local CTL property

Case `break2-urgent-switch-hides-jam-from-ctl`. Found by a tester, which is a model.

- **How it shows:** A press gains a jam. A new urgent switch keeps it, for each stroke, into a mode without `AG (press.idle + press.busy >= 1)`. `--new-only` says "nothing new", and exits 0.
- **Control:** The jam alone exits 1. With `live press` as the property, the same revision exits 3.
- **Cause:** `PropertyObligations.addLocal` records no `Escapes` for a `Claim.Holds`.
- **Fix:** Every local property, invariant and required event has `Escapes`. Each urgent switch counts as one unless it is shown to be harmless.
- **Test:** `ObligationsTest.aJamMayNotBeHandedToAModeWithoutItsFormula`, `anotherModeCanTakeUpOnlyAFormulaAboutSingleStates` and `anOldUrgentSwitchMayNotGainACause`.
- **Cost:** More harmless edits are unsure. See [the design](../obligations-of-a-revision.md#edits-that-take-paths-away).
