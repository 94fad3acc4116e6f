# A deposed leader admitted a revoked token

Case `KS1`. Found by a model that read the code and the journal.

- **How it showed:** Only by reading: for about a second, and on `/alive` for 2 minutes.
- **Cause:** An admission was not confirmed by a majority, and `/alive` had a cache.
- **Fix:** Every admission is confirmed, and then holds for one second, which `revoke` waits out (`Admissions`). `/alive` asks too, and goes by the last answer only if no leader gives one.
- **Test:** `TokenLedgerTest.aLeaderThatNoMajorityFollowsAdmitsNoToken`, `RevocationTest.requestsThatWereOpenNeitherSubmitNorRead`.
- **Cost:** At most one empty write a second for each busy token and member, in place of a call to the leader for each request.
