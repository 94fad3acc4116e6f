# Damage that the snapshot covers cost the sound entries behind it

Case `remain-covered-damage-costs-later-entries`. Left open by [operator-sole-log-closed-file](operator-sole-log-closed-file.md), and shown by a fixer, which is a model.

- **How it showed:** One bit was flipped in the first entry of a sole member's last file, which the snapshot covered. The member stalled, and `catalog recover` lost 11 of 221 acknowledged results.
- **Cause:** A file was read only up to its first bad entry, whether or not anything needed that entry.
- **Fix:** If a file's sound part ends before the snapshot, `SegmentFile` seeks the entry after the snapshot by the bytes of its index, since a length or the header may be what is damaged.
  It needs the entry's checksum, and a term no lower than the snapshot's. `LogRenewal` writes the entries from there to a new file, and then deletes the old one. The member needs no recovery.
- **Test:** `DamageTest.damageThatTheSnapshotCoversCostsNothing`, `aCrashWhileCoveredDamageIsCutOutCostsNothing` and `damageOnBothSidesOfTheSnapshotCostsOnlyWhatLiesBehindTheLater`. All failed before.
  On a real process the case now loses none, with the bit in an entry's body or in its length.
- **Cost:** One more read of such a file. No format changes.

The check of a running member must still call such a file damaged, since Ratis cannot read it.

A form of the test with three members failed before the fix and passed after it. It was not kept: a chance election would close the file, and move the damage.

**Left.** A read that fails in the covered part still ends the file for `catalog recover`. Damage behind the snapshot costs what follows it, as the manual says.
