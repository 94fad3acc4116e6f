# A revoked token returned if the node had started once on the emptied folder

Case `break3-start-on-empty-folder-revives-token`, found by a tester that is a model.

- **How it showed:** The backup of the only member was its original folder. The node started on the emptied `DATA` before that was moved back. The revoked token got 200.
- **Cause:** A mark was made void only in a data folder that no node had used.
- **Fix:** [The data folder names its own marks](../tokens-after-lost-writes.md#whose-a-mark-is), which also has the cost.
- **Test:** `BirthmarksTest`, which replaces `UpgradeMarksTest` and `BirthmarkTest`, and `TokenHistoryTest.noRevokedTokenReturnsWithTheOriginalFoldersOfAllMembers`.
