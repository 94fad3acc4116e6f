# Older checkpoints took the room for a trace

Found by the audit, seed 503, which a model ran.

**How it showed.** The task of 70 million states that had [lost its trace before](audit-trace-lacks-room.md) lost it again. It was counted on two nodes, and then took all eight for its trace.
Seven attempts in a row ended with `its files would take over half of a disk's room`, six of them within 11 s of going to disk.

**Cause.** A search keeps three checkpoints, and deletes one only when it saves the next. This one had saved its last at the end of the count, so it never saved another, and all three stayed on the two nodes that had counted.
They take of the half of a disk that a task may have, and the scheduler left out only one node. The audit's disks were gone, so their content is inferred from the logs.
In a run without faults, each of the two nodes held three checkpoints of 180 to 195 MB, on a disk of 2 GB. That run saved further checkpoints on all eight nodes, and found the trace.

**Fix.** When its states find no room on a disk, an attempt deletes the checkpoints before the one that it stands on, waits for that, and goes back to that one. It does so once.

**Test.** `OlderCheckpointsTest`.

**Cost.** Such a search has no older checkpoint to fall back on until it saves again. One that fits no disk loads its checkpoint once more in each attempt before it fails.

**Failed attempt.** At first the search did not wait for the deletions, and in the test met the full disk again.

**Left.** A claim that fills the disk while others wait is still passed over for that attempt, though the room might now do.
