# A fenced copy at an old address advises a recovery, which makes a second catalog

Case `lantern-fenced-old-address-advises-second-catalog`, found by a tester that is a model. It is a gap in the fix of `picket-old-address-never-called`. **Still open: no fix was tried, for lack of time.**

- **How it shows:** A backup is recovered under its member's name at a new address. The old machine boots, is fenced, and logs "run 'catalog recover' again". With its old connection file that exits 0. Both catalogs then serve, and each denies the other's results.
- **Cause, by reading:** `Keeper.fence` does not note the founder among the callers, so the command never finds the living leader.
- **A likely fix:** Name the founders of fences in a look, and put the founder's address in the log line.
- **Test:** `MovedMemberTest.aRecoveryWithTheOldFileFindsTheRecoveredCatalog`, expected to fail.
