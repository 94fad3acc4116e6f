# One damaged file of the only member's snapshot lost the whole catalog

Left open by `operator-sole-log-closed-file`, which a tester that is a model found.

**How it showed.** With one flipped bit in the index or a file of values, the member never started, and `catalog recover` found no copy.

**Cause.** The log reaches back only to the snapshot, of which there was one.

**Fix.** A sole member keeps a second set of the files in `spare-snapshot` (`SpareSnapshot`, `SpareKeeper`). It is brought up to date before the log is purged. A start
replaces each bad file from it, and the minute's check mends it in turn. No recovery is needed.

**Test.** `DamageTest`, the three tests of the only member's snapshot; `ChangingMembersTortureTest` flips a bit in either set. The test that was expected to fail asked for a
recovery, which is now refused as needless; its successor damages every file, twice. `DiskFaultTest.theOnlyMemberDoesNotStartEmptyAfterLosingItsSnapshot` now deletes both indexes.

**Cost.** A sole member takes twice the disk space, writes each snapshot twice, and reads both at a start. The first start after the upgrade copies the catalog. No format changes.

**Rejected.** The snapshot before and the log since: snapshots share their files of values, so that would have covered only the index and the newest file.

**Wrong guess.** Mending file by file is not enough. The seeded test, with seed 15, cut the power before a snapshot had its spare, and then damaged it. The member now goes back to the
older spare, to which the log still reaches.

**Left.** The same file damaged in both sets. And the spare is given up, with a warning, if it would leave under 64 MiB free.
