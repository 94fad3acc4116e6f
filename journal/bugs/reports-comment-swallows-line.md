# A comment swallowed the next line

Case `reports-comment-swallows-line`. Found by a tester, which is a model.

- **How it showed:** A property after a comment that ended in NEL, U+2028 or U+2029 was not judged.
- **Cause:** The lexer knew only LF and CR as line ends.
- **Fix:** Those three, the vertical tab and the form feed end comments and strings. All but the form feed count in line numbers.
- **Test:** `PropertyNamesTest.eachLineBreakEndsAComment`.
- **Cost:** Prose after such a character in a comment is now a syntax error.
