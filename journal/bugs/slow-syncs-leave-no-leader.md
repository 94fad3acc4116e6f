# With syncs of 2 s on all members, the catalog has no leader

Found by a tester that is a model. It has no case, and is **open**.

- **How it showed:** Three real nodes had every `fsync` delayed by 2 s. A leader stepped down at its first write, and a fresh start had none for almost six minutes. Both served 4 s after the delay ended.
- **Cause:** A member answers one call at a time, which safety needs, so no heartbeat passes a sync. A leader gives up after 2.1 s without an answer. A vote takes at least two syncs, and its call 3 s at most.
- **Test:** `SlowSyncTest`, expected to fail.
- **Not built:** A run could time its disk, and lengthen its timeouts. But Ratis fixes them for a run. Either a brief slowness at a start then delays every later election, or all runs must restart once the disks are quick. With one member dead, that restart stalls the catalog until a recovery, where this stall ends by itself.
