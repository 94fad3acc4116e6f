# One file without a copy emptied all lost shards

Known bug N24. Found by testers that are models.

- **How it showed:** Three of nine workers were lost at once, and a third of the search was done again.
- **Cause:** A repair loaded all lost shards or none. Copies lay on the next node.
- **Fix:** Only the shards of that file begin empty. Copies lie half the group away, and a long untimed search keeps a third. See [the design](../recovering-a-share.md).
- **Test:** `RepairTest.theShardsWhoseFilesAreLeftAreLoadedAfterThreeLossesAtOnce` and `anUntimedSearchThatHasLostTwoNodesAtOnceSavesWhatOutlastsTwoMore`; `CopyTargetsTest`.
- **Cost:** A third copy sends half as much again.
