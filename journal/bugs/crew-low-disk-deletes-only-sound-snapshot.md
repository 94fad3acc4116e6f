# A low disk made the only member delete the last sound copy of a file

Case `crew-low-disk-deletes-only-sound-snapshot`, found by a tester that is a model. It is a hole in the fix of `sole-snapshot-damaged`.

- **How it showed:** A bit flipped in a file of the snapshot. Before the regular check reached it, the disk was low for a minute. The member deleted its spare, and never started again.
- **Cause:** `SpareSnapshot.discard` did not look at the files that the spare stood in for. The same held when a second member joined.
- **Fix:** It checks them first, and reports damage, which the member then mends from the spare.
- **Test:** `SpareSnapshotTest.theSpareIsGivenUpOnlyOnceTheOriginalHasProvedSound`. The case passes.
- **Cost:** The snapshot is read once each time that a spare is given up. Writes wait for that.
