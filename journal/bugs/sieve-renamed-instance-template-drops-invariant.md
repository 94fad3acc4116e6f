# A new mode lost its template's invariant, if an instance was renamed and another mode had its old name

Case `sieve-renamed-instance-template-drops-invariant`, found by a tester that is a model. It came with the fix of `quill-split-template-false-unsure`.

- **How it showed:** A revision renamed a template's instance, moved its invariant to one heir, and added another heir that broke it. `--new-only` exited 0.
- **Cause:** My wrong guess that a place whose name lives on in any configuration was moved, and not renamed.
- **Fix:** A template's old invariants are left out only if it has gained no place, so that none can have been renamed.
- **Test:** `ComparisonTest.aNewModeIsHeldToItsTemplateThoughAnInstanceThereHasANewName`, seen to fail without the fix.
