# A link that never proved the secret lasted 40 s

`admin-unproven-link-lasts-40s`. Found by the tester `admin`, which is a model. Its first byte came late.

- **Cause:** The link that a connection gets on its new lane counted from 0.
- **Fix:** The count moves with the connection.
- **Test:** `AcceptorTest`.
- **Cost:** None.
