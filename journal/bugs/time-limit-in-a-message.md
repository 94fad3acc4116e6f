# A time limit during the wording of a failure was an internal error

No case. Seen once by a tester, which is a model.

- **How it showed:** A check with `fair` and `--time-limit` ended with `internal error: CancellationException`.
- **Cause:** The message of a failed `leads to` plays its trace again, and only that step let the interruption through.
- **Fix:** It then gives the message that it would without a trace.
- **Test:** `OwnPropertiesInterruptionTest.anInterruptionAtAnyMomentLeavesAFairResponseItsVerdict`
