# A revoked token returns if the node started once on the emptied folder

Case `break3-start-on-empty-folder-revives-token`, found by a tester that is a model. **It is open.**

- **How it shows:** The backup of the only member is its original folder. The node starts on the emptied `DATA` before that is moved back. The revoked token gets 200.
- **Cause:** A mark is made void only in a data folder that no node has used.
- **Fix:** None was tried yet. This is the third form of one mistake, so the data folder should record which mark is its own.
- **Test:** `UpgradeMarksTest.norIsItIfANodeHasStartedOnThatFolder`, expected to fail.
