# A newly formed member started a catalog that should have waited for the operator

- **Found:** `GuardTest` failed once in a run of the suite on two cores. A model traced it from the log and the code.
- **What happened:** Two of three disks were wiped, and `cluster form` was run on one of them. When the third member returned, the catalog started by itself. It warned that writes may be missing and ended all tokens, but it should have waited for `catalog recover`.
- **Cause:** A founder looks at its own list of members before it takes the census. The holder's first answer can come between the two, so the formed member still took the catalog for one that had never served. The race itself was not reproduced; the test gives the founder that stale list.
- **Fix:** The label of the copy to start from now also tells whether the catalog has served (`Founder.mayLackWrites`).
