# The upgrade ended a token whose name had been respelled

Case `breakcat-upgrade-ends-respelled-token`. Found by a tester, which was a model.

- **How it showed:** On 0.5.0, `"ada "` was revoked and `ada` then got a token. It ended with the upgrade.
- **Cause:** The fix for other spellings applied the old revocation to a grant that could not have named it.
- **Fix:** Between those two, the times decide.
- **Test:** `TokenLedgerTest.anEarlierReleasesRevocationOfAnotherSpellingEndsOnlyEarlierTokens`.
- **Cost:** None known.
