# Restoring a checkpoint looped for ever

Case `history-restore-spins-forever`. Found by a tester, which is a model: a spilled search that resumed after a kill or a suspension spun in `KeyTable.rebuild`, and kept its core and memory.

**Cause.** A table that grows while memory is short can hold more keys than its own mark for growing. `reserve` compared only with that mark, and so rebuilt the table for a piece smaller than its contents.

**Fix.** `reserve` acts only for more keys than the table holds, and `rebuild` checks that a slot stays free. That also covers divided groups that merge on a full node, which take the same path.
The other open tables (`UniqueNodes`, `RecordTable`, `Nodes`, `ShapeMemo`) were read for the same mistake: they only double, or are sized from their own contents.

**Test.** `KeyTableTest.reservingForFewerKeysThanItHoldsLosesNone`.

**Cost.** None.
