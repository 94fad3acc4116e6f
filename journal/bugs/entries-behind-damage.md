# One bad bit or sector in a log cost all later writes

Known to the project, and listed again by a reviewer, which is a model.

**How it showed.** After `catalog recover`, the jobs behind the damage were gone, though their entries were sound.

**Cause.** Reading stopped at the first damage, and a failed read ended the file.

**Fix.** A group still starts only from an unbroken log. The merge that follows searches the files for every sound entry, and applies each whole write (`Salvage`). A failed read now costs one block of 4 KiB.
A copy with entries behind damage is kept even if its mark is lost.

**Test.** `DamagedLeftoverTest.theWritesBehindDamageAreMergedAndTheCopyStaysThoughItsMarkIsLost`, `DamageTest.aBadSectorThatTheSnapshotCoversCostsARecoveryNothing`. `DamageTest`'s first test now also demands the write behind the damage.

**Cost.** A merge reads the log once more.

**Left.** The damaged write itself, and later jobs whose files were only in it. The operator must still accept that by a recovery. Values without any index have no keys, so they cannot be used.
