# A bulk request without fields got 500

Case `bulk-request-without-fields`. Found by a tester, which was a model.

- **How it showed:** `POST /bulk/1/graph/part` with an empty map. The case has no script.
- **Cause:** Missing fields were read as null.
- **Fix:** All bulk requests are read as messages, in which only what is marked may be missing.
- **Test:** `ApiServerTest.aBulkRequestWithoutFieldsIsMalformed`.
- **Cost:** None known.
