# One flipped bit in a member's stored term stalled a job

Case `ops-flipped-term-stalls-job`, found by a tester that is a model.

**Cause.** Ratis's `raft-meta` has no checksum. The term spread to all members, and was too large for the numbers of attempts, which hold it shifted by 30 bits.

**Fix.** A stored term that is over 10,000 beyond both the clock and the log counts as lost. The guard makes up for a lost term already.

**Test.** `DamageTest.aDamagedDigitOfTheStoredTermDoesNotBecomeTheCatalogs`.

**Cost.** None.
