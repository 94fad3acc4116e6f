# A backup that was restored on a newer member stalled the catalog, and `recover` refused

Case `ops-restore-on-newer-member-stalls`, found by a tester that is a model.

**Cause.** The node was not among the backup's members, so it could not stand. The empty members were admitted with its log as their floor, and so counted as a living majority.

**Fix.** A majority none of which holds a log does not count, so `catalog recover` goes on from the backup. The node's log and the manual say so.

**Test.** `RestoredCatalogTest.aBackupOnANodeThatJoinedAfterItWasTakenCanBeRecovered`.

**Cost.** None.

**Left.** It still takes that command. A new generation without the operator would let a former member's old disk supersede the catalog.
