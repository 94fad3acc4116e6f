# A time lock that a walk had found was dropped, and the model passed

Cases `proofs-found-time-lock-dropped`, `proofs-found-time-lock-exits-0` and `record-found-time-lock-passes`. Found by the testers `proofs` and `record`, both models.

- **Showed:** With `allow time_lock_undecided`, a check printed `so far, FAILS: no_time_lock`, logged an internal error and exited 0.
- **Cause:** Two finished results were compared by name. The accepted doubt was in neither the count's findings nor its `undecided`, which was read as a pass, and the count overruled the run.
- **Fix:** The count posts only what it has judged to the board, where a failure always stands. See [one table of answers](../one-table-of-answers.md).
- **Test:** `CutOffSourcesTest`, and `DecidingDriverTest.aRunThatContradictsACountStandsAndNothingPasses`.
- **Cost:** None.
