# `catalog recover` said that it had kept all of a copy that was not merged

Case `ops1-recover-claims-unmerged-copy`. Found by a tester, which is a model.

**How it showed.** On nearly full disks it exited 0, and three results were 404.

**Cause.** It listed its sources before the merge, and took a failed merge for a finished one.

**Fix.** It prints every copy that is left, leaves its holder out of "Kept all", and fails if a merge is still owed. The connection file is written first.
It also no longer offers or takes `--start-empty` while a running node cannot open its folder, as with wrong permissions.

**Test.** `RecoveryReportTest`.

**Cost.** None.

**Left.** The date in "acknowledged after" is too late if a source is a restored backup that has run since. Its copy does not show that.
