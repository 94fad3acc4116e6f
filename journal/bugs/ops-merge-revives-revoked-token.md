# A merge brought a revoked token back

Case `ops-merge-revives-revoked-token`. Found by a tester, which was a model.

- **How it showed:** A copy whose log was damaged between a grant and its revocation was merged, and the token worked again.
- **Cause:** Merges took the union of all records, as if a copy could show that a revocation never happened.
- **Fix:** A merge takes only revocations. One that cannot be read ends all tokens so far. See `journal/tokens-after-lost-writes.md`.
- **Test:** `TokenLedgerTest.aMergeBringsRevocationsAndNoTokens`, which replaces a test that demanded the merging of grants; `aRevocationThatCannotBeReadEndsAllTokensOnce`; `TokenHistoryTest`.
- **Cost:** A token that only the merged copy knew must be made again.
