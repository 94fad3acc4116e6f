# A spread search ran out of memory beside empty nodes

Case `core-spread-runs-out-on-one-node`, found by a tester (a model).

- **How it showed:** With `--spread 6` on six nodes, the search shrank to one node and failed there.
- **Cause:** The balancer took a search for large only if the attempt had spare nodes, and a group of the whole cluster has none. It also waited to pay for its last pause.
- **Fix:** Other members count like spares, and a large search does not wait. If a worker still runs out while members hold no states, the search goes back to its checkpoint on all of them, once.
- **Test:** `SpreadingTest`.
- **Cost:** None for a search that fits.
