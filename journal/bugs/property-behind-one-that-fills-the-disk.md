# A small property was undecided because another filled the disk

A known issue, left by `property-behind-one-that-lacks-memory`. Its finder and its fixer are models.

**How it showed.** In an exploration, one property filled the disk or met the limit on disk, and every later property was undecided.

**Cause.** `Coordinator` passed over a claim only after a lack of memory.

**Fix.** It now does so after both lacks of disk too. The workers delete their files as they leave, new ones count again, and the waiting claims are judged. The attempt then fails as before, so a cluster still tries other disks.

**Test.** `ClaimsBehindFullDiskTest`, seen to fail before.

**Cost.** One more count for each claim that lacks the disk, in each attempt. A cluster turns to other disks only after that.
