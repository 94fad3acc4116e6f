# A finding that was shown ended as undecided, if its namesake was open

Cases `proofs-shown-finding-dropped` and `record-shown-finding-undecided`. Found by the testers `proofs` and `record`, both models.

- **Showed:** `so far, FAILS: on_time in Run`, and then `on_time in Run` undecided, exit code 3.
- **Cause:** The join matched verdicts by name, without the configuration. It also skipped the findings of the brief walks.
- **Fix:** The join is gone. Each result is worded from the board, question by question.
- **Test:** `CutOffSourcesTest`, which asserts that all that was shown is in the result.
- **Cost:** None.
