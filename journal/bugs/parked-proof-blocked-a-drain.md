# A parked proof kept a drain from ending

Found by a tester, a model, on the day that [proofs began to be parked](../all-work-takes-turns.md). It was in no release.

- **How it showed:** `cluster drain` waited, with no busy thread, until the proof had its next turn elsewhere or was cancelled.
- **Cause:** a node has handed over only when its memory is free. A parked run holds memory, and has no attempt that the leader could move.
- **Fix:** a node that begins to leave parks nothing more. Its parked proofs end, and its parked compositions go on to save their work, as running ones do.
- **Tests:** `ParkedRunsTest.aNodeThatLeavesKeepsNothingParked` and `aCompositionThatIsParkedThereGoesOnToSaveItsWork`.
- **Cost:** none. Such a proof could not have gone on there.
