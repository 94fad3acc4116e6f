# A start with all members trusted a seed, or a damaged end of a log

Found by a tester that is a model, who tried the fixes of `--nothing-restored` on the branch that needs no command.

- **How it showed:** one member lagged, and a second lost its disk. The third had either a flipped bit in its last entry, or only a seed on a disk that had been lost before. All three started by themselves, and a revoked token worked or a cancelled job ran.
- **Cause:** that start counted only folders without a birthmark as doubtful. A seed has one, though it is passed over as a source, and a damaged last entry looks torn.
- **Fix:** a member with nothing but seeds of later groups counts as having lost its disk. Beside a lost disk, a ragged log counts as doubtful too. Alone it does not, or else a plain power cut could need the operator. A further tester killed all members, with and without an emptied disk, and saw no stall. It tore no write.
- **Test:** `PowerCutTest.aSeedOnAnEmptiedDiskDoesNotHideTheLossOfASecondOne` and `damageToTheOnlyCopyOfTheLastWriteStallsAStartWithAllMembers`.
- **Cost:** a cut that takes one disk of three and really tears a write on another now needs `catalog recover`.
