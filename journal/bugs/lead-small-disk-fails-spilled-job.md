# Lead: one node with 64 to 256 MiB free may fail a spilled job for good

Suspected by a tester, a model. Real. On two nodes, one with a disk of 250 MiB, a spilled search met the refusal that used to end it; it now ends on the other node.

**Cause.** A node gets work with 64 MiB free, but spills only with 256 MiB. That refusal, and the one for taking over half of a disk's room, ended the task as over budget,
however much room the other nodes had. A full disk was retried, but on the same nodes, since its files were gone by then.

**Fix.** Both count as a full disk. If another node has twice the room of the group's fullest, the run does without that one from then on, at no cost to its allowance.

**Tests.** `NodeDiskTest.aTaskDoesWithoutTheNodeWhoseDiskIsTooSmallForIt`, `DiskQuotaTest`.

**Cost.** Where all disks are alike, such a task is tried six times from its checkpoint before it fails with the same message.
