# The page mistook the kind of a query with a quoted name

Case `breakout-page-misreads-quoted-query`. Found by a tester, which was a model.

- **How it showed:** `"p#1" leads to q` was shown as a count, and `"a leads to b"` as a verdict.
- **Cause:** The first fix skipped comments, and knew no quotes.
- **Fix:** Quoted names and comments are skipped in one pass, as the lexer does. The language has no other place for free text.
- **Test:** `WebPageTest.aQuotedNameDoesNotChangeTheKindOfAQuery`.
- **Cost:** None known.
- **What failed, or is left:** A field in the result would be cleaner, but stored results would lack it.
