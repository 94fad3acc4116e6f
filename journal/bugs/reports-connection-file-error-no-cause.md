# A mistyped connection file got no cause

Case `reports-connection-file-error-no-cause`. Found by a tester, which was a model.

- **How it showed:** Five different mistakes all gave "is not a Reachline connection file".
- **Cause:** The parser's whole message was dropped, since it may quote the secret.
- **Fix:** `ClusterFileErrors` gives the line and the known field, and nothing of the file's text.
- **Test:** `ClusterFileTest.aMistakeIsNamedWithItsPlace`. The test that the secret is not quoted now expects the longer message.
- **Cost:** None known.
