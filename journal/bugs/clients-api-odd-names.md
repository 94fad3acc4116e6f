# The API sent control characters raw, and answered 500 to half a surrogate pair

`clients-api-odd-names`. Found by the tester of the clients, which is a model.

- **Cause:** Streamed JSON bypassed `Printable`, and CBOR's writer throws on half a pair.
- **Fix:** The generator escapes the same characters. A submission with half a pair in any name gets 400, and elsewhere CBOR replaces it.
- **Test:** `RepliesTest.namesCannotActOnATerminal`, `halfASurrogatePairIsAMalformedRequest`.
- **Cost:** Streamed JSON looks at each character beyond ASCII.
