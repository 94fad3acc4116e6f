# Moving an instance from a template to its heir was called checking less

Case `quill-split-template-false-unsure`, found by a tester that is a model. It came with the fix of `ledger-new-mode-of-weakened-template`.

- **How it showed:** A revision moved an instance from a base that is never entered to its heir, and added a mode without it. `--new-only` exited 3.
- **Cause:** The base was compared with its old self in all invariants, also those of places that the new mode does not have.
- **Fix:** Those are left out if the base has gained no place. The first fix was too wide: see `sieve-renamed-instance-template-drops-invariant`.
- **Test:** `ComparisonTest.aNewModeIsNotHeldToAnInstanceThatLeftItsTemplate`, seen to fail without the fix.
