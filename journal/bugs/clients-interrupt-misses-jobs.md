# The printed `cancel` command left out jobs

`clients-interrupt-misses-jobs`. Found by the tester of the clients, which is a model. Up to 64 went on running after an interrupt.

- **Cause:** Ids were learnt only from replies, and uploads went on while the notice was printed.
- **Fix:** The notice stops the uploads, waits up to 3 s for the one under way, and names every job that was sent and not refused. It quotes the connection file's name.
- **Test:** `ClusterClientTest.aClientThatStopsNamesTheJobOnItsWayAndNoneThatWasNotSent`, which needs the new method; the case shows the bug.
- **Cost:** An interrupt can take 3 s. If the cluster is silent, the command may name a job that was never made.
