# upkeep-stand-in-shortens-retention: results were deleted early while a worker stood in

- **Found by:** a tester, a model.
- **How it showed:** With m3 displaced, m1 and m2 restarted with a shorter retention, and results of a minute ago were gone.
- **Cause:** The leader took the present members less the appointed ones for the named ones, which left the displaced out.
- **Fix:** `Appointments.named` is the only place that says who is named. The retention, the commands and the connection file all use it.
- **Test:** `MembersRetentionTest.aMemberKeepsItsSayWhileAWorkerStandsInForIt`, and `HealingTest` for the real catalog's answer. The case runs as it is.
- **Cost:** The retention cannot be shortened while a named member is away, until it is replaced.
