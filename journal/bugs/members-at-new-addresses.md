# From 12 nodes on, a member that held a checkpoint was not found at a new address

A lead that a model read from the code. It has no case.

- **Cause:** Holders were looked up among the store's nodes, and a large cluster spares its members the store.
- **Fix:** The leader's directory names the spared nodes too. They also take copies, after all others.
- **Test:** `NodeExplorerTest.holdersAreFoundAtTheirNewAddresses`.
- **Cost:** One more field between nodes.
