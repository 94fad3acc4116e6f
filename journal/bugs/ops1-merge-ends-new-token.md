# A merge ended a token that was made after every revocation

Case `ops1-merge-ends-new-token`. Found by a tester, which was a model.

- **How it showed:** After a restore, Ada got a new token. The later disk brought an older revocation, which ended it.
- **Cause:** A grant had to name every revocation of its owner, and could not know that one.
- **Fix:** A revocation now names the grants that it ends. Only between a grant and a revocation that knew nothing of each other do the leaders' clocks decide.
- **Test:** `TokenLedgerTest.aMergeBringsRevocationsAndNoTokens`. It is weaker than the test that it replaces in one case: a token that an unaware copy made after the revocation now survives. That old demand was this bug. `revoke` ends the tokens that a name has so far, and every token is now made again after a recovery.
- **Cost:** The catalog's records have version 6.
- **What failed, or is left:** A revocation of 0.5.0 names no grants, so it still ends any token that does not name it. If two catalogs serve side by side with wrong clocks, one's revocation can miss a token that only the other knew.
