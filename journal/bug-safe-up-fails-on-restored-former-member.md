# `cluster up` failed on a backup whose only member had been replaced since

Case `safe-up-fails-on-restored-former-member`, found by a tester that is a model.

**How it showed.** After a restore by the manual's three steps, `cluster up` ended with "node-2 did not become ready", and `catalog recover` found no copy and advised `--start-empty`.

**Cause.** The connection file named only later members, and the backup only node-1, so neither side called the other. No step said to put the backup's file back.

**Fix.** In the manual only: step 2 of a restore now says to put it back if the members have changed.

**Test.** None in the project. The case passes with `OLDFILE=1`, which follows the new steps. Without that it follows the old ones.

**Left.** The code is unchanged: who keeps the newer file still gets that failure and that advice. `LocalCluster.growCatalog` would mend the file, but runs only once all nodes have joined.
