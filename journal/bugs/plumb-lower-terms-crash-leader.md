# After a recovery with lower terms, the leader exited at every checkpoint

Case `plumb-lower-terms-crash-leader`. Found by the tester `plumb`, which is a model.

- **How it showed:** A recovery had lower terms than one that it had missed, and a job ran on through both. After its worker restarted, the leader exited with "attempt ... is stale" at each checkpoint.
- **Cause:** Attempts are numbered from the term. The leader adopted one with a higher number than its own, and stored that with a checkpoint. All its later attempts then counted as stale.
- **Fix:** `Numbering` adds an offset to the term, which the catalog keeps in `clock/term-offset`. A worker that seeks a leader names its last session, which is numbered as attempts are.
  If that or a stored checkpoint is of a later term, the leader raises the offset, and offers a session only once that is durable. So its numbers lie above all that its workers know, and a deposed leader raises nothing.
- **Test:** `ChangeOfLeaderTest.aTaskGoesOnUnderACatalogWithLowerTerms`, with the higher number only on the workers, and only in the catalog. Both fail without the fix. In the case the leader exits 0 times, not 3.
- **Weighed and dropped:** Refusing to adopt the attempt. Dropping it fences all lower numbers on its nodes, so the next attempts could not start there. Counting on from the highest number seen, without storing that,
  lets two leaders give one number to two attempts, whose files then have the same names.
- **Cost:** After such a recovery, one write, and the first workers must seek once more.
