# Open requests outlived their token

Case `reports-revoked-token-open-requests`. Found by a tester, which was a model.

- **How it showed:** Requests that were begun before `revoke` still submitted and read after it.
- **Cause:** The token was checked once, before the body.
- **Fix:** Each call to the leader carries the token, and the leader checks it on the thread that makes the change. `ClientLink` checks the lease before each piece that it reads or writes.
- **Test:** `RevocationTest.requestsThatWereOpenNeitherSubmitNorRead` and `aCallThatAPausedMemberPassesOnLateHasNoEffect`.
- **Cost:** `revoke` takes 1.1 s longer. A long transfer under a token breaks if there is no leader, and must be repeated.
- **What failed, or is left:** Bytes that are already in a socket's buffers still arrive.
