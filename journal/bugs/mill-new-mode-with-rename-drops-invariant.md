# A new mode could still waive an invariant, beside a rename or a new base

Case `mill-new-mode-with-rename-drops-invariant`, found by a tester that is a model, in the first fix of `desk-new-mode-drops-invariant-nothing-new`.

- **How it showed:** `--new-only` exited 0 if the revision also renamed a place of the invariant, or moved the base's body to a new base.
- **Cause:** The new configuration was compared with its base in the *old* model, by the old names of places.
- **Fix:** It is compared with its bases in the revision.
- **Test:** `ComparisonTest.aNewModeThatWaivesAnInvariantOfItsBaseChecksLess`. Both cases pass.
