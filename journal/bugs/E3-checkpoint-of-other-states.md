# E3: a checkpoint of sound files that hold other states was no longer tested

Case `E3`. Found by a model that read the history.

- **How it showed:** bd3bf26 had deleted the test. **Once it was back, it failed:** such a checkpoint ended the check with an internal error.
- **Cause:** `CheckpointReader` did not catch the failure to decode a file that holds no batch.
- **Fix:** Such a file counts as lost, so the search falls back (ca220c4).
- **Test:** `LocalExplorerTest.aCheckpointIsNotResumedFromSoundFilesThatHoldOtherStates`.
