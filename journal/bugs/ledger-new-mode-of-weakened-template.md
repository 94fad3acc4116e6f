# A new mode lost an invariant that the revision took out of its template

Case `ledger-new-mode-of-weakened-template`, found by a tester that is a model. 22f48e5 has it. The first fix of `desk-new-mode-drops-invariant-nothing-new` caught it, and the second did not.

- **How it showed:** A revision moved an invariant from a base that is never entered down to one heir, and added another heir that broke it. `--new-only` exited 0.
- **Cause:** Only entered configurations were compared with their old selves.
- **Fix:** So are the bases of new configurations that are entered.
- **Test:** `ComparisonTest.aNewModeIsHeldToWhatItsTemplateHadInTheOldModel`. All three cases of this kind pass.
