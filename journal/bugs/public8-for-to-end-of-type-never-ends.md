# A FOR loop up to its type's end was called endless

Found by a tester that is a model. The expected value was confirmed on FORTE 3.1.0.

- **How it showed:** `FOR i := 250 TO 255` with a USINT violated `reactions_end`. FORTE makes five turns.
- **Cause:** The counter wrapped around.
- **Fix:** The end is moved as FORTE moves it, so that the last step fits the type.
- **Test:** `ForteValuesTest`. The row of `StStatementsTest` that asserted the endless loop now has `BY 0`.
- **Cost:** None.
