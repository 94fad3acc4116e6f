# A new mode lost an invariant of a template that the revision also renamed

Case `quill-renamed-template-drops-invariant`, found by a tester that is a model. 22f48e5 has it, and the fix of `ledger-new-mode-of-weakened-template` missed it.

- **How it showed:** A revision renamed a base that is never entered, moved its invariant to one heir, and added another that broke it. `--new-only` exited 0.
- **Cause:** A base was paired with its old self by name alone.
- **Fix:** `Templates` pairs a new base with the one that is gone from above the same heir.
- **Test:** `ComparisonTest.aNewModeIsHeldToWhatItsTemplateHadUnderAnotherName`, seen to fail without the fix.
