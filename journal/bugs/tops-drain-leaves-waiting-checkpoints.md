# A drain said empty, and left the checkpoints of waiting searches

Case `tops-drain-leaves-waiting-checkpoints`, found by a tester that is a model.

- **How it showed:** After a drain down to one node, waiting searches began anew.
- **Cause:** A keeper copied only if another node could take a second copy. And a leaving node took 4 s without a reader for the end of all interest, so any slow copy had the same effect.
- **Fix:** The last node makes do with its own disk. A keeper also claims the leaving holders of last copies, until it has committed the new holders. A claim that is not renewed ends after 20 s.
- **Test:** `NodeExplorerTest.leavingNodesStayUntilTheLastNodeHasCommittedItsCopiesOfAWaitingCheckpoint`.
- **Cost:** A drain lasts up to 3 s longer, and does not end while no staying node can take the files.
