# Plain HTTP passed the gate with an `https://` request line

Case `clients-plain-http-passes-gate`, found by the tester `clients`, which is a model.

- **It showed:** 200 in clear text from beyond loopback.
- **Cause:** Jetty derives `isSecure()` from the request's scheme.
- **Fix:** `Gate` asks the connection for its TLS session and its address.
- **Test:** `RawRequestTest.aPlainConnectionFromAfar...`.
- **Cost:** None.
