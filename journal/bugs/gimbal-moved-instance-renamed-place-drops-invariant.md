# A new mode lost its template's invariant, if the instance moved to the heirs and was renamed

Case `gimbal-moved-instance-renamed-place-drops-invariant`, found by a tester that is a model. It came with the fix of `quill-split-template-false-unsure`, and outlived its first repair.

- **How it showed:** A revision moved an instance from a template to its heirs, renamed it or a place, and gave the invariant only to the old heir. The new one broke it, and `--new-only` exited 0.
- **Cause:** My second wrong guess: that nothing was renamed if the template had gained no place. The renamed places came back in the heir.
- **Fix:** A template's old invariants are left out only if neither it nor the new mode has a place that the old template lacked.
- **Cost:** A revision that moves an instance out of a template, and adds a mode with other new places, is unsure.
- **Test:** `ComparisonTest.aNewModeIsHeldToItsTemplateThoughAnInstanceHasMovedToTheHeirsUnderANewName`, seen to fail without the fix.
