# A command that lost the cluster misreported its jobs

Case `clients1-command-invents-final-status`. Found by a tester, which was a model.

- **How it showed:** It printed `refused` for a job that ran on, and no id for one that had arrived.
- **Cause:** Any failure of the client became the job's result.
- **Fix:** `LostJobException` carries the id. The check is `failed`, and its error says that the job may go on, and how to ask.
- **Test:** `ClusterClientTest.aJobThatMayHaveArrivedIsNamedAndIsNotCalledRefused`.
- **Cost:** None known.
- **What failed, or is left:** A new status for this would break the programs that read results.
