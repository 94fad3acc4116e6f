# Drained nodes of the old build kept jobs off the upgraded ones

Case `tops-drained-old-build-blocks-jobs`, found by a tester that is a model.

- **How it showed:** A job with `--spread 2` waited beside two idle nodes.
- **Cause:** The main build was that with the most memory, counting nodes that take no work.
- **Fix:** Only nodes that work and stay count, and it is chosen again when one begins to leave.
- **Test:** `RollingUpgradeTest.nodesOfTheOldBuildThatAreLeavingKeepNoSearchOffTheUpgradedOnes`.
- **Cost:** None.
- **Left:** While both builds work, `--spread N` runs on the nodes of the main one, which may be fewer.
