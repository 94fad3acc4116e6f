# A sound checkpoint is given up if its holders are silent for long

A known issue, from the comparison of the manual with the brief (X7), by a model. **Still open.**

Silent holders cannot be told from destroyed ones. Waiting for ever would stall a job after the loss of two disks, which `RecoveryTest.whatIsLostForGoodIsRecomputedAfterOneWait` forbids, and a longer wait only moves the limit.
A fix would start from the older checkpoint, keep the given-up one out of the three that are rotated, go on asking for it, and change back to it if it is still ahead when its holders return. That needs a fourth
entry in the catalog, and its own rule for deleting. It was not coded. No answer is at stake, only work.

**Test:** `RecoveryTest.holdersThatAreAwayForMinutesCostNoWork`, expected to fail.
