# `cluster up --retention-days 30` did nothing after a restore into an earlier release's folder

What the fix of `mast-up-ignores-retention-after-restore-in-place` left. Its finder is a model.

- **How it showed:** db93b1b formed a folder, and the backup of a cluster that kept jobs for 2 days was put into it. On the running nodes the command exited 0, and the catalog kept its 2 days.
- **Cause:** Without the file `formed`, nothing in the folder shows a restore, so nodes without the option were taken to have the default.
- **Fix:** In that one case the command asks the leader for the catalog's value. If that is not the default, or no leader tells it in 10 s, the command asks for `cluster down` first, as for any change.
- **Test:** `LocalClusterTest.runningNodesInAnEarlierReleasesFolderTakeTheDefaultRetentionOnlyIfTheirCatalogHasIt`. The case was also run with db93b1b itself, with and without the restore.
- **Not done:** Writing `formed` at the first start of this release, since the restore may come before that. Taking all such folders for restored, which would refuse a command that changes nothing.
- **Cost:** One more kind of call in the node protocol, `Get`.
- **Wrong guess:** That folders of 22f48e5 show it. That release writes 30 days into the layout, so the nodes start with that option.
