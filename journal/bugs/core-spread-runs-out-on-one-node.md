# A spread search ran out of memory beside empty nodes

Case `core-spread-runs-out-on-one-node`, found by a tester (a model).

- **How it showed:** With `--spread 6` on six nodes, the search shrank to one node and failed there.
- **Cause:** The balancer waited to pay for its last pause before it grew again, and the node filled first.
- **Fix:** A large search does not wait. If a worker still runs out while members hold no states, or the group is under half full because a move dealt by work and not by size, the search goes back to its checkpoint on all of them, once.
- **Test:** `SpreadingTest`.
- **Cost:** None for a search that fits.

I first blamed a group without spare nodes. That was wrong: other members already count as spares.

Moves dealt shards by recent work, so one owner could run out also after the second start (1 seed of 12). See `bugs/core-uneven-nodes.md`.
