# `report` forgot restarts and waiting at a change of leader, and called a lack of memory a fault

**Found by** a tester, a model, who compared `report` with the faults that it had caused.

**Cause:** a job's cost was copied to its driver and to the catalog only as its processor time grew. A job that waited, or had just been restarted, had no copy. Of two copies the new leader took one whole. One counter held both kinds of restart.

**Fix:** the catalog's copy is made at each restart, and waiting counts towards the next one. The new leader takes the larger of each figure. The first is made after 5 s. A job that has one and needs a new driver counts a restart, and keeps its start. `memory_restarts` are counted apart.

**Tests:** `JobAccountingTest.restartsAndWaiting…` and `.aYoungJob…`, `NightReportTest`.

Sending the driver its copy at the same moments was needless, and `SimulatedNightTest`'s night with kills then missed its bound (153 s against 145).

**Cost:** the copies go with the clock's write, so a restart of the last 5 s may be forgotten. A job of over 5 s costs one deletion at its end. An attempt that is lost with the leader while its driver lives is still not counted: the new leader cannot tell it from a task that waited.
