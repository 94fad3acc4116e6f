# A revoked token of 0.6.0 could return for ever

A limit of 0.7.0 that a reviewer, which is a model, showed to be avoidable. The argument is in `../avoidable-losses.md`.

- **How it showed:** Old images bring a revoked token back until it expires, and those of 0.5.0 and 0.6.0 never did.
- **Cause:** Their grants have no expiry.
- **Fix:** They last 90 days from when they were made. Nothing is written, so no image takes that back.
- **Test:** `TokenLedgerTest.aTokenEndsAtItsExpiryUnderEveryLeaderAndOneOfAnEarlierReleaseAfterTheDefaultLifetime`.
- **Cost:** The operator must make them again. Any that is older than 90 days ends with the upgrade.
