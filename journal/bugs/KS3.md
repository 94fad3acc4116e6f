# A restore brought revoked tokens back

Case `KS3`. Found by a model that read the code and the journal.

- **How it showed:** The manual told operators to revoke again after a restore.
- **Cause:** A restored catalog has the same bytes as one that was only stopped.
- **Fix:** `Birthmark` tells a copied folder from the one that its member wrote, and `HistoryGaps` then ends all tokens.
- **Test:** `TokenHistoryTest`, `BirthmarkTest`, and `TokensTest.aRestoreEndsAllTokensAndTheLaterDiskBringsNoneBack`, which replaces a test that expected the token to return.
- **Cost:** All tokens must be made again after a restore, or after an only member's folder was copied to another disk.
- **What failed, or is left:** A snapshot of a whole disk keeps the mark. See `journal/tokens-after-lost-writes.md`.
