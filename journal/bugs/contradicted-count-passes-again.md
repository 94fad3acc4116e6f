# A count that a run had contradicted passed its model in the next check

Found by a model, in reading. No model is known whose count is wrong, so only a test with a false engine shows it.

- **How it showed:** The first check fails with the run and an internal error. The next one says "ok".
- **Cause:** The note of a contradiction only switched the walks and proofs off for that model, so the wrong count, stored or made again, was all that spoke. A clean count did not read the note at all.
- **Fix:** The note holds the real runs, and every later check of the model replays them. A clean count reads it if the store has any such note, which each job asks while it counts.
- **Test:** `DecidingDriverTest.aCountThatARunHasContradictedNeverPassesItsModelAgain`.
- **Cost:** One small look-up for each job, beside those of its tasks. Another model that shares the wrongly counted task still takes that count, as it would without any run.
