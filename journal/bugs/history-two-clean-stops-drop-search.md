# Two clean stops of a search's nodes made it start from nothing

Case `history-two-clean-stops-drop-search`, found by a tester that is a model.

- **How it showed:** A search on two of four workers started at 0 after both had got `TERM`, one after the other.
- **Cause:** The handover put copies on the node that was leaving, and a node exited as soon as its own part had ended.
- **Fix:** A node that is leaving says so when it takes a copy, and its own copies no longer count, so each file goes to a further node. `CheckpointMender` replaces such holders in an earlier checkpoint. A leaving node with checkpoint files stays until nobody has read or left one for 4 s, within its 25 s.
- **Test:** `NodeExplorerTest.aHandoverOutlastsTheNodeThatLeavesAndOneMore`.
- **Cost:** `TERM` takes at least 4 s on a node that holds checkpoints.
- **Not chosen:** To refuse copies on a leaving node. A cluster that is stopped as a whole would then save no last checkpoint.
