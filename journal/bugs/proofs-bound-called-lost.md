# A time that a proof had bounded was said to have lost its bound

Found by a tester that is a model. The same mistake in `NeedOfFairness` and `ListedWarnings` was a lead from reading.

- **How it showed:** `grown` listed a property without `to`, though the result had `at_most`.
- **Cause:** Any `complete` result was taken to have measured everything, though proofs stand in when a limit falls during the judging.
- **Fix:** `CheckedModel.hasMeasured` asks the verdict itself. The silence of such a result on a warning leads to a further check.
- **Test:** `DecidedResultsTest.aProofInACompleteResultHasMeasuredNothing`.
