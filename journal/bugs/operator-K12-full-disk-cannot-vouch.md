# operator-K12-full-disk-cannot-vouch: a member with a full disk stalled the restart of another

- **Found by:** the tester `operator`, a model. It was known as K12.
- **How it showed:** With one of three disks full, a follower's restart gave 503 until the disk was freed.
- **Cause:** A member answered surveys only through a run, and a run must write before it starts.
- **Fix:** A member whose start fails on anything but a read answers from its files, as not admitted (`IdleCopy`, `StoredCopy`). `Look` is answered
  from the files between two runs too, so `recover` no longer passes over a member whose run keeps failing (lead 5 of the catalog's rules).
- **Test:** `IoErrorTest.aMemberThatCannotWriteStillVouchesForTheOthers`.
- **Cost:** None.

If the full member alone holds the log's last entry, the others [fetch it](last-entry-on-member-that-cannot-lead.md).
