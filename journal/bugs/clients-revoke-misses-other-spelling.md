# `revoke` missed another spelling of the name

Case `clients-revoke-misses-other-spelling`. Found by a tester, which was a model.

- **How it showed:** Of two tokens for Renée, the one with a combining accent stayed valid.
- **Cause:** Names were compared by their code points.
- **Fix:** `OwnerNames` compares them composed, and without invisible characters or extra spaces. Revoking, cancelling, submitting and selecting use it. New tokens get the composed name.
- **Test:** `TokenLedgerTest.aRevocationEndsEverySpellingOfItsNameAndItsRepetitionEndsNothing`.
- **Cost:** None known.
- **What failed, or is left:** Shares of the cluster still go by the exact name. Only the operator can make a second spelling.
