# The only whole checkpoint was deleted before the next was durable

A lead that a model read from the code. It has no case.

- **How it showed:** In the simulation: the two newer of three checkpoints are lost, the search resumes from the oldest, and its next one is not committed. The attempt after that starts from nothing.
- **Cause:** Each new checkpoint began by deleting the oldest.
- **Fix:** The checkpoint that the search stands on stays until a newer one is committed.
- **Test:** `RecoveryTest.theOldestCheckpointStaysWhileItIsTheOnlyWholeOne`.
