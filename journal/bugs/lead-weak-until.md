# A weak `until` was judged as a strong one

`lead-weak-until`. A lead from a tester, which is a model. It is real: the test failed before the fix.

- **Cause:** Only `<before>` and `<reach>` were looked at.
- **Fix:** Any other child but `<strength>strong</strength>` is refused. The contest's present grammar has no weak until, and spelling it out would repeat operands, so that nested ones grow exponentially.
- **Test:** `PnmlQuestionsTest.aWeakUntilIsNotTakenForAStrongOne`.
- **Cost:** None.
