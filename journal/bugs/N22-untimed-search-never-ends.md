# An untimed search never ended under a fault every 30 s

Known bug N22, N50 and N61. Found by testers that are models.

- **How it showed:** Kanban 10 on six nodes stood at 37%, and Kanban 12 on 64 had 73% after 170 s, where it takes 50 s when calm.
- **Cause:** A repair expanded the lost shards without hints while all others waited. A rollback gave up all work since the checkpoint.
- **Fix:** Survivors keep their states, and the lost ones are found again with hints or loaded. See [the design](../recovering-a-share.md).
- **Test:** `PackedRepairTest.everyCountIsExactIfLostShardsComeFromACheckpoint`; `RepairTest.soundOwnersOfAnUntimedSearchKeepAllTheirStates` and `savedWorkGrowsBetweenFaults`.
- **Cost:** An owner also keeps the new states that it receives, in memory that the tables can spare. A large search that has neither its history nor a copy of some file starts again, where it went through all its states.
