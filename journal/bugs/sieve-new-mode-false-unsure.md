# A harmless refactoring beside a new mode was called checking less

Case `sieve-new-mode-false-unsure`, found by a tester that is a model. It came with the fixes of `quill-module-invariant-dropped-nothing-new` and `quill-renamed-template-drops-invariant`.

- **How it showed:** A revision added a mode, and renamed something inside a composite module, moved a module's invariant to the configuration, or split a template. `--new-only` exited 3.
- **Cause:** Every instance of a new configuration counted as new, also an inherited one. Each part of a split template was held to all that the whole had.
- **Fix:** An instance that a base had before is judged with that base. What a base lacks counts only if the new mode lacks it too.
- **Test:** `ComparisonTest.aNewModeThatInheritsEveryInvariantChecksNoLess`, seen to fail without the fix.
