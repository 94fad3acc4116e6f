# Two revisions called `main.tnces` overwrote each other's trace

Case `clients2-traces-of-namesakes-overwritten`. Found by a tester, which is a model.

- **How it showed:** `result --traces` for two owners' jobs, or `check` in two checkouts, left one file.
- **Cause:** A trace was marked with its model's name as typed.
- **Fix:** The mark has the model's path from the folder of traces, and its owner. At first one's own name was left out, which `newuser-own-traces-of-two-owners-overwritten` showed to be wrong.
- **Test:** `TraceFolderTest.namesakesOfDifferentOwnersKeepTheirTraces`, `OutputFilesTest.namesakesInDifferentFoldersKeepTheirTraces`
- **Cost:** A trace that 0.5.0 wrote counts as unmarked, and is replaced. On a file system without extended attributes it stays, and the new one gets a number.
- **Rejected:** The job's id as the mark, since an edited model's trace must replace its earlier one.
