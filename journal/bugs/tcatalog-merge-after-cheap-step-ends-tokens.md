# tcatalog-merge-after-cheap-step-ends-tokens: a disk from before a restore seemed to refute the operator

- **Found by:** the tester of the new command, a model.
- **How it showed:** After `--nothing-restored`, the merge of a disk that an earlier restore had left behind ended all tokens.
- **Cause:** Serials were compared across catalogs, and order only the groups of one.
- **Fix:** The note and the copy's extent each carry their list, and only a copy of the same catalog counts.
- **Test:** `PowerCutTest.aCopyFromBeforeARestoreDoesNotContradictTheOperator`.
- **Cost:** None.
