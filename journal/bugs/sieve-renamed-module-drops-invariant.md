# A new instance lost an invariant of a module that the revision also renamed

Case `sieve-renamed-module-drops-invariant`, found by a tester that is a model. 22f48e5 has it. Fixed in part.

- **How it showed:** A revision renamed a module, moved its invariant to the one old instance, and added another that broke it. `--new-only` exited 0.
- **Cause:** Modules were paired by name alone.
- **Fix:** `ModuleInvariants` also pairs a new module with those that are gone and had members of the same names.
- **Test:** `ComparisonTest.aNewInstanceIsHeldToWhatItsModuleHadUnderAnotherName`, seen to fail without the fix.
- **Open:** A module that gets a new name and other members at once is taken for a new one. Its old instances are still held to their invariants.
  `ComparisonTest.aNewInstanceIsHeldToWhatItsModuleHadUnderAnotherNameAndWithOtherMembers` is expected to fail.
- **Checked** by `check`, a model. `EditsTest.commentsOrderAndDefaultsAreNoEdit` compared the whole `Edits`, and then left out its new part, `ModuleInvariants`. It now also demands that no invariant counts as lost.
