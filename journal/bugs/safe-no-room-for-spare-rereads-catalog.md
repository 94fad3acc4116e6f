# A sole member without room for its spare read its whole catalog again and again

Case `safe-no-room-for-spare-rereads-catalog`, found by a tester that is a model. A regression of `sole-snapshot-damaged`.

**How it showed.** Sending a catalog of 206 MiB read 3,768 MiB, and 12 jobs read 468 MiB, under the lock that writes need.

**Cause.** `SpareSnapshot.keep` verified every file that had no spare, and only then found that there was no room.

**Fix.** It adds up the sizes first. All files are still verified before any is copied, and a missing one still counts as damage.

**Test.** `SpareSnapshotTest`. The case passes, and now reads 466 MiB and 69 MiB.

**Cost.** None.
