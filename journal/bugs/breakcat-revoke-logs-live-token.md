# A token that was given as a name was logged and stored

Case `breakcat-revoke-logs-live-token`. Found by a tester, which was a model.

- **How it showed:** `token revoke TOKEN` left the token working, and in clear in the log and the catalog.
- **Cause:** Only files, the query and a job's labels were searched for credentials.
- **Fix:** So are the names of tokens, files, links and constants, and all else that is asked of a model.
- **Test:** `CredentialFilterTest.theyAreNoNames`.
- **Cost:** None known.

A token that was given as only its 64 digits was still logged. Those are a valid name, so it is not refused: a name is now logged only if it had a token
(the first test of `TokensTest`). It is still stored in the catalog's private files, which no request serves.
