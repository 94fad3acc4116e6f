# A second fault undid a whole repair

Known bug N23. Found by testers that are models.

- **How it showed:** A search stood still while faults came sooner than a load ended.
- **Cause:** Shards counted as held only once the search had gone on.
- **Fix:** Owners hear how far a load has come after each step, and keep those shards. See [the design](../recovering-a-share.md).
- **Test:** `RepairTest.aFaultLateInARepairDoesNotUndoIt` and `aLoadEndsThoughFaultsComeSoonerThanItTakes`.
- **Cost:** A cut for every 48 files of each owner.
