# Full disks on all workers stopped every job

Case `hub-full-workers-stall-all-jobs`, found by a tester that is a model. 22f48e5 has it too.

- **How it showed:** On 12 nodes, only the three members had room. Every job stayed `queued`, without a warning.
- **Cause:** `Fleet` kept the nodes with room, and then left out the members, since the cluster was large. From 24 nodes on the same happened to tasks if only the leader had room, and from 200 on if only members had.
- **Fix:** Members are spared only while another node has room. Room counts only on nodes that take tasks; without any, tasks run, and fail with that cause if they need a checkpoint. The store stays where it is.
- **Test:** `NodeDiskTest.aJobEndsThoughOnlyMembersHaveRoom`; all five forms failed before. The case passes. The forms of 24 and 200 nodes ran in the simulation only.
