# After a restore, an older disk was merged with the present log

Case `operator-restore-then-older-disk`, found by a tester that is a model.

**How it showed.** Monday's backup was restored. Later one member returned with Tuesday's disk, counted as caught up, and denied 5 results once it led.

**Cause.** The restored catalog used Tuesday's terms again, and Raft takes two entries of one term and index for the same.

**Fix.** When all members have restarted, the terms go on from the clock. Raft then cuts the lost history from a log by itself. If it has been applied, the gate sees a later term at or before that index, and the copy is set aside.

**Test.** `RestoredCatalogTest`.

The rules and their costs are in [old-members.md](../old-members.md).
