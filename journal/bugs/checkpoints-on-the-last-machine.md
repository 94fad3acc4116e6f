# No checkpoints once all other machines were lost

A known issue, noted by a fixer (a model) from the code.

- **How it showed:** Every checkpoint was given up, so a later crash cost all work since the loss.
- **Cause:** A node on another machine was preferred even if it was lost, and then none on the same machine was asked.
- **Fix:** Once the leader lists only nodes of this machine, `CopyChoice` falls back on those, or on the node's own disk if it is alone. That is what *durable* means in such a cluster.
  `FileSeries` copies the files of a log again when a better place appears. Without that, later checkpoints would have rested on one machine for good.
- **Tests:** `NodeExplorerTest.aSearchSavesCheckpointsOnceOnlyItsOwnMachineIsLeft` and `LostCopiesTest.filesThatHadNoCopyGetOneWhenAnotherMachineJoins`.
- **Cost:** Three such checkpoints replace those that had a copy on a lost machine.
