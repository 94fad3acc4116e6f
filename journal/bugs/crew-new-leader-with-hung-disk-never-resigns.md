# A new leader whose disk hung led for ever

Case `crew-new-leader-with-hung-disk-never-resigns`. Found by the tester `crew`, which is a model. 22f48e5 has it too.

- **How it showed:** A disk frozen 20 to 40 ms after its member had won an election stopped the whole cluster until it thawed.
- **Cause:** Only a write's time limit watched the leader's disk, and a leader that has not applied its first entry makes no write. Its heartbeats went on, so nobody stood against it.
- **Fix:** Each call to another member passes `HangWatch`. It refuses the call once no entry has been synced or applied for 30 s, though one waits, or though a probe was started. That covers any moment of a lead, also a change of members.
- **Test:** `HungDiskTest`, and `HangWatchTest` for slow leaders and paused processes.
- **Cost:** A leader that writes nothing syncs one byte about every 5 s.
- **Dropped on paper:** Ending the run of a leader that is not ready after 30 s. A long replay, or a first entry that waits for a follower's snapshot, would loop. And a member that starts again needs both others, so a short hang beside a dead member would stall the catalog for good.
