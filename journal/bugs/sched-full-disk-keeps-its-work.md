# A node with a full disk kept its part of a search, which then saved no checkpoints

Case `sched-full-disk-keeps-its-work`, found by a tester that is a model.

- **How it showed:** The count went from 4 to 39 million states without one new checkpoint.
- **Cause:** Only hanging disks and slow or leaving nodes were emptied. The simulation hid it: its attempts fail on a full disk, while a real one goes on unsaved.
- **Fix:** `Evacuation` moves searches off a full node if others have room. A member hands its states over in place. If it is the coordinator, or the task is spread, the search goes back to its checkpoint. A disk that is only late with its answer has a reading of its own, and is not taken for full.
- **Test:** `SavedWorkTest.aSearchLeavesANodeWhoseDiskIsFull`. `DiskWatchTest` demands the new reading.
