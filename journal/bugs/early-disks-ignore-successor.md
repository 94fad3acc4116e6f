# Disks of an early release served without the successor that their file named

Known to the project, and listed again by a reviewer, which is a model.

**How it showed.** A second catalog served beside the present members.

**Cause.** A connection file that was no larger than the stored list was taken for an older one.

**Fix.** Every node that the file names must be heard first.

**Test.** `ConvertedRosterTest.disksOfAnEarlierReleaseWaitForTheSuccessor`, now unmarked.

**Cost.** An upgrade from 0.3.0 or earlier waits if a member's file still names a dead former member. The log names it, and the current file mends it.

**No fix** with an old file too. Then nothing that the nodes can read differs from a plain restart (`UnavoidableLossTest.aReplacedMemberWithItsOldDiskAndFileWaitsForItsSuccessor`).
