# breaknote-note-fails-start-empty: the first empty start failed

- **Found by:** the tester `breaknote`, a model.
- **How it showed:** After `DATA/catalog` was deleted, `catalog recover --start-empty` exited 3. A second run succeeded.
- **Cause:** A node without a copy does not offer its note, so the recovery did not accept that loss. The empty copy then brought the note out, and the founder refused.
- **Fix:** Making the empty copy erases the note, since the operator has given up all writes. Any other first copy that a node makes is of a group that runs or is being founded.
- **Test:** `NotedWritesTest.theOperatorCanStartEmptyAtTheFirstTry`.
- **Cost:** None.
