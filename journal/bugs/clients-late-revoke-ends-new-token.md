# A late try of `revoke` ended a newer token

Case `clients-late-revoke-ends-new-token`. Found by a tester, which was a model.

- **How it showed:** The command succeeded at a second member. Its first try arrived after a new token was made, and ended that.
- **Cause:** Each arrival was a new revocation.
- **Fix:** All tries carry one `Idempotency-Key`, under which the revocation is filed.
- **Test:** `RevocationTest.aLateTryOfARevocationEndsNoLaterToken`.
- **Cost:** None known.
- **What failed, or is left:** A program that sends no key is served as before, as with submissions.
