# After a briefly full disk, an untimed search saved no checkpoint any more

Case `breakfaults2-brief-full-disk-ends-checkpoints`, found by a tester, a model. After half a second without room, on one of two nodes or on all four, every later checkpoint failed with the old error.

- **Cause:** All checkpoints of such a search share a log of its states. A file of it that no node could write left a gap for good. One that a single other node took was never offered to its own disk again, and so never got a second copy.
- **Fix:** A refused file is taken back if no two others can hold it. And once a write to the log has failed, or the log could not be secured twice in a row, each snapshot holds all visited states, read from memory. That also covers a log file whose copies are all lost. The attempt goes on, so a search whose disks stay full still ends in memory.
- **Tests:** `BrokenLogTest`, and `NodeExplorerTest.oneOfTwoNodesTakesBackAFileThatItsDiskHasRefused`.
- **Cost:** After a gap, that owner's checkpoints are whole ones for the rest of the attempt, as a timed search's are. They take more room, and are further apart. The old log stays on the disk meanwhile.
- **What failed:** To end the attempt would lose its work, again and again if the log itself fills the disk, so that was not built. The first test's searches ended before their next checkpoints.
