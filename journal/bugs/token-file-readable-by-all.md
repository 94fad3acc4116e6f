# A new token went into a file that everyone could read

A lead without a case, from a tester that is a model.

- **Showed:** `token create` over a token file of mode 644 left that mode. After the first fix, a second tester found the same for 622.
- **Cause:** A rewritten connection file keeps its access.
- **Fix:** A file that everyone can read or write gets mode 600 before the token is written. Its owner stays, and so does access that was given only to a group.
- **Test:** `LocalClusterTest.aTokenNeverGoesIntoAFileThatEveryoneCanRead`.
- **Cost:** The command fails if such a file belongs to another user, unless root runs it.
