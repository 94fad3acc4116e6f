# A new group served before the latest copy was merged

Case `ops3-founding-serves-before-latest-copy`, found by a tester that is a model.

- **How it showed:** Members of a newer list returned to a restored catalog, and the group was founded from their older copy. While the restored node's disk was slow, a revoked token worked and a result got 404.
- **Cause:** A new leader merges what is on offer, and a node offers its copy only once it has set that aside. The founder knew of the later copy, and left no gap.
- **Fix:** A founding that passes over a later group that has served leaves a gap, so all tokens end, even if that copy's holder dies.
  A node's offer says that it has yet to set aside a copy that ran with other members, and the new leader waits for that before it serves.
- **Tests:** `OverruledRecoveryTest.aFoundingThatPassesOverARecoveryOrALaterGroupLeavesAGap` and `LeftoverExchangeTest.aNewLeaderWaitsForACopyThatIsStillBeingSetAside`.
- **Cost:** Tokens must be made again after such a founding. That node's disk may hold the leader up for 30 s. The offer has one more field.
- **Wrong guess:** At first the leader also waited for the copies that a recovery had already weighed. A recovery beside a hung disk must not wait for that disk.
- **Left:** If the holder dies, or its disk hangs for longer, its jobs are missing until it returns, as with any copy that is out of reach.
