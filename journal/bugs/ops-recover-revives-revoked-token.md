# A recovery brought a revoked token back

Case `ops-recover-revives-revoked-token`. Found by a tester, which was a model.

- **How it showed:** A token was revoked while one member was down. After `catalog recover` on that member, it worked.
- **Cause:** The remaining copy had the grant and not the revocation.
- **Fix:** A founding that may have lost writes leaves a note in its seed, which ends all earlier tokens (`HistoryGaps`).
- **Test:** `TokenHistoryTest`.
- **Cost:** All tokens must be made again after a recovery.
