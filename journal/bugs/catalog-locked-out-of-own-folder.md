# catalog-locked-out-of-own-folder: a member could not take its own lock

- **Found by:** the tester `disk`, a model. It was seen once, under the open-file limit.
- **How it showed:** A member's every new run failed on Ratis's `in_use.lock`, and a catalog of three stayed stalled. It was not seen again.
- **Cause:** By reading: Ratis releases the lock last when it closes, after waits without a limit. If one of its own threads began to close it,
  nothing interrupts those.
- **Fix:** A start deletes the lock's file; the node's own lock keeps other processes out. A run that has failed sends no calls and acknowledges no
  writes, and its files have been replaced.
- **Test:** `IoErrorTest.aLockThatAnEarlierRunNeverReleasedKeepsNobodyOut`, which holds the lock itself.
- **Cost:** None.
