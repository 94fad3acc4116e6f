# `timed="1"` beside `timed="0"` escaped the refusal of mixed nets

`lead-pnml-timed-as-number`. A lead from a tester, which is a model. It is real: the test failed before the fix.

- **Cause:** `Rank` took every word but `true` for no.
- **Fix:** It knows the usual words for yes and no, also for `immediate`. Any other word agrees only with itself.
- **Test:** `PnmlTest.timedAndImmediateTransitionsAreToldApartInAnySpelling`.
- **Cost:** None.
