# An assignment to the counter ended a FOR loop

Found by a tester that is a model. The expected value was confirmed on FORTE 3.1.0.

- **How it showed:** `i := 5` left a loop after two turns. FORTE makes five.
- **Cause:** The loop tested the variable, and nothing kept the body from assigning it.
- **Fix:** It is refused, as in 4diac. So is an inner loop with the same counter.
- **Test:** `StStatementsTest.whatIsNotSupportedIsRefusedByNameAndLine`.
- **Cost:** Such a text must use `EXIT`.
