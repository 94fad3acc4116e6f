# `cluster up --retention-days 30` did nothing on a restored cluster that was running

A lead of a tester, shown by a fixer; both are models.

- **How it showed:** It exited 0, and the nodes kept the backup's retention, which may be shorter. Any other value was refused.
- **Cause:** Nodes without the option were taken to have the default, but they keep their catalog's value.
- **Fix:** A start from a backup leaves the file `restored`. With it, the default counts as a change too, and needs `cluster down` first.
- **Test:** `LocalClusterTest.theRunningNodesOfARestoredClusterRefuseAnyRetention`.
