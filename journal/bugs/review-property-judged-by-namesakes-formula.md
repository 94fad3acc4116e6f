# A local property was judged by its namesake's formula

Case `review-property-judged-by-namesakes-formula`. Found by a tester, which is a model.

- **How it showed:** `AG (n <= 1)` held in a module whose `n` reaches 3, beside another mode's `AG (n <= cap)`.
- **Cause:** Families were formed from text with the constants worked out, but the first member's syntax was resolved in every scope.
- **Fix:** Families are formed from the text as written, so that text is every member's own. All three `JudgingRules` are raised.
- **Test:** `PropertyNamesTest.aLocalPropertyIsNotJudgedByTheFormulaOfItsNamesake`. `ReleasedPassesTest` and `ReleasedDataFolderTest` open the wrong pass as a1a7b0c7 stored it.
- **Cost:** A wait no longer carries over between `n >= 2` and `n >= limit`. The manual always asked for the same text.
