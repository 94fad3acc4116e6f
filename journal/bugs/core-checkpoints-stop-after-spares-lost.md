# core-checkpoints-stop-after-spares-lost: after one other machine was lost, a search saved no more checkpoints

- **Found by:** the tester `core`, a model.
- **How it showed:** A machine with three nodes and no part in the search was lost. Every later checkpoint failed, and the search later began from nothing.
- **Cause:** An attempt's three spares are fixed at its start, and may share a machine.
- **Fix:** The store's nodes, which the leader keeps current on every node, stand behind the spares (`CopyChoice`). A node that did not take a copy is
  asked last from then on, so a silent one costs its timeout once.
- **Test:** `NodeExplorerTest.anotherNodeKeepsTheCopiesOnceAllSparesAreLost`.
- **Cost:** None.

Left open: a copy never goes to the searching node's own machine while any candidate, even a lost one, is on another. So if one machine is all that is
left, that attempt saves no more checkpoints.

**Later.** That was fixed too: see [checkpoints-on-the-last-machine](checkpoints-on-the-last-machine.md).
