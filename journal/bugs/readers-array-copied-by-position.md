# An array with other bounds was copied by position

Found by a tester that is a model. The expected value was confirmed on FORTE 3.1.0.

- **How it showed:** `active[1]` got `stored[0]`, and elements beyond the source became 0.
- **Cause:** Assignments and connections each had their own loop over the cells in order.
- **Fix:** Both use `CellStore.copy`, which copies the indices that both arrays have.
- **Test:** `ForteValuesTest`, `BlockValuesTest.anArrayCrossesAConnectionByIndex`.
- **Cost:** A list or a scalar that an algorithm assigns to an array is refused, as in 4diac. No element of an array is tracked behind a pin of type ANY, where the first one was.
