# `X-HTTP-Method-Override` was honoured

A lead from a tester, which is a model. It is real: the test failed before the fix.

- **Cause:** Javalin routes by that header, so a `GET` with the secret could cancel a job.
- **Fix:** `Gate` refuses the header with 400.
- **Test:** `RawRequestTest.aHeaderTurnsNoGetIntoAPost`.
- **Cost:** None.
