# `cluster up --retention-days 30` did nothing after a restore into an existing folder

Case `mast-up-ignores-retention-after-restore-in-place`. Found by the tester `mast`, which is a model.

- **How it showed:** The command exited 0 on the running nodes, and results expired at the backup's shorter retention.
- **Cause:** Only a restore into a folder without `nodes.json` was noted as one.
- **Fix:** A new cluster's certificate is kept in the file `formed`. A connection file with another counts as restored, so the command asks for `cluster down` first.
- **Test:** `LocalClusterTest.theRunningNodesRefuseAnyRetentionAfterARestoreIntoAnotherClustersFolder`.
- **Not done:** Refusing the default on all running nodes, which would refuse a command that changes nothing.
- **Left:** A folder that an earlier release formed has no such file. See `bugs/stall-up-ignores-retention-in-earlier-folder.md`.
