# One node ran out of memory while its group was half empty

Left open by `core-spread-runs-out-on-one-node`, and seen by its fixer (a model) in the simulation.

- **How it showed:** A task that needed half of six nodes' memory failed, also after its second start.
- **Cause:** Shards are dealt by recent work, in whole groups and by threads. Neither tells where the states will lie. Restoring a checkpoint deals them in the same way, so a node could run out there too.
- **Fix:** If a node runs out while the group is under three quarters full, also during a restore, the search goes back to its checkpoint and gives each *node* an equal part of every group of shards (`Crowding`).
  Later moves keep that, and there is no more rebalancing.
- **Tests:** `SpreadingTest`, whose seed 8 failed, and `ShardDealerTest`.
- **Cost:** None for a search that fits. One that did not does up to 2.3 times the work from then on, and one that is too large anyway may take one more start before it asks for more nodes.

On six real nodes of 55 MiB the first version did nothing: the search had thin sets, which show no pending work, and so was taken for a chain. The frontier now counts too
(`SpreadingTest.aWideSearchThatShowsNoWorkIsNotTakenForAChain`).

Dealing by the present sizes was not tried: the groups that fill later may be empty at the time of the deal.

At first nodes with different `--memory` got equal parts too, so the smallest ran out. Each worker now says how much its node has free as it joins, and the parts are in proportion to that
(`SpreadingTest.aNodeWithLittleMemoryGetsFewStates`). Three processes of 150 MB and one of 30 counted 9.7 million states in memory. The leader still reckons with the smallest node when it chooses a group.

Not covered: stretches keep their own deal, and so do the backward searches after the count.
