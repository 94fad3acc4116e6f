# history-full-disk-drops-graphs: one full disk dropped kept graphs and results

- **Found by:** the tester `history`, a model.
- **How it showed:** With one of five disks full, 8 of 30 graphs that `--keep-graph` had reported were in no store.
- **Cause:** A holder that refused a write was chosen again for the second try, and `put` then gave up in silence. The suspicion beside it was real too: a
  task without its graph stored an empty one under the same key whenever its read of that key missed.
- **Fix:** `put` goes down the key's ranking past every node that fails, for up to 10 s, and logs it if too few are left. A holder tells readers that
  it cannot write, and they follow if both holders say so. The note that a graph was not kept has a key of its own.
- **Test:** `ReplicatedStoreTest.nodesThatCannotWriteArePassedOverByWritersAndReaders`,
  `GraphReuseTest.aTaskWithoutItsGraphReplacesNoneThatItCouldNotRead`.
- **Cost:** One more look-up in the store for each task that finds no graph. Kept graphs have a new version, and are computed again.

Left open: a value whose two first holders were both full is computed again once either has written something or restarted. If fewer than two machines
can write, a job with `--keep-graph` is still `complete`, and only the node's log tells.
