# A new mode could waive an invariant and be "nothing new"

Case `desk-new-mode-drops-invariant-nothing-new`, found by a tester that is a model. 22f48e5 has it too.

- **How it showed:** A revision added a configuration that extends an old one, and removed or loosened the inherited invariant that it broke. `--against --new-only` exited 0.
- **Cause:** `Weakenings` compared invariants only in the old model's configurations.
- **Fix:** A new configuration that is entered is compared with its bases in the revision, up to the first that is not new. Invariants whose places it lacks are left out, so removing an instance stays harmless.
- **Test:** `ComparisonTest.aNewModeThatWaivesAnInvariantOfItsBaseChecksLess`. The case passes.
- **Cost:** A new mode that rightly restates an invariant is `UNSURE` once.

## A time lock called fixed

The tester saw by reading that under `allow time_lock_undecided` an undecided time lock is called `fixed` if another configuration has one, since a result does not say where it was decided.
It is now `unchecked` there, also if it was really fixed. The test is `aTimeLockThatMayBeUndecidedWithoutAWordIsNotCalledFixed`. It was not shown with a search that really stayed undecided.
