# catalog-received-snapshot-not-synced: a received snapshot replaced the old one before it was durable

- **Found by:** a model that read the code; it was a lead without a case.
- **How it showed:** It was not shown on a cluster.
- **Cause:** The last file was synced only after Ratis had swapped the folders, and a failure there did not end the run. If the second rename of the
  swap failed, the next start deleted the old snapshot too.
- **Fix:** All files are synced before the swap. A failure in the last step ends the run. A start puts the old snapshot back if no new one took its
  place.
- **Test:** `IoErrorTest.aSnapshotThatWasMovedAwayForOneThatNeverCameIsPutBack`. The order of the syncs has no test of its own.
- **Cost:** A second sync of each received file, which finds nothing to write.
