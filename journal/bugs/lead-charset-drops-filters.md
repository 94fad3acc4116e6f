# A bogus charset made a `GET` ignore its filters

A lead from a tester, which is a model. It is real: the test failed before the fix.

- **Cause:** Javalin decodes the query by the body's charset, and drops what it cannot decode.
- **Fix:** `QueryParameters` decodes the query as UTF-8 with Jetty, and a malformed one gets 400.
- **Test:** `RawRequestTest.aFilterHoldsWhateverCharsetTheRequestNames`.
- **Cost:** None.
