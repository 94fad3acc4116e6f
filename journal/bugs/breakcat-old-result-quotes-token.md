# A stored error quoted a live token

Case `breakcat-old-result-quotes-token`. Found by a tester, which was a model.

- **How it showed:** A job of 0.5.0 whose file was a quoted token showed it in its error.
- **Cause:** Only the secret was masked. I had guessed that an error quotes no more of a token than its first word.
- **Fix:** Tokens are masked too, and so are a stored query, and the start of a token or secret in an error that a list has cut.
- **Test:** `CredentialFilterTest.aStoredErrorOrQueryDoesNotQuoteThem`.
- **Cost:** None known.
