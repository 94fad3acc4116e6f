# The secret was printed in an error

Case `clients-secret-in-error`, found by the tester `clients`, which is a model.

- **It showed:** `invalid header value: "Bearer ...` on standard error.
- **Cause:** The JDK quotes a header value that it refuses.
- **Fix:** `Credentials` refuses a secret that is not printable ASCII, without quoting it. No command could have used such a secret.
- **Test:** `OutputFilesTest.aSecretThatNoHeaderCanHoldIsRefusedUnseen`.
- **Cost:** None.
