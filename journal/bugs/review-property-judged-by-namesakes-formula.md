# A local property was judged by its namesake's formula

Case `review-property-judged-by-namesakes-formula`. Found by a tester, which is a model.

- **How it showed:** `AG (n <= 1)` held in a module whose `n` reaches 3, beside another mode's `AG (n <= cap)`.
- **Cause:** Families were formed from text with the constants worked out, but the first member's syntax was resolved in every scope.
- **Fix:** Each member's constants are replaced in its own syntax (`PlainSyntax`), so a family's text is every member's own formula. All three `JudgingRules` are raised.
- **Test:** `PropertyNamesTest.aLocalPropertyIsNotJudgedByTheFormulaOfItsNamesake`. `ReleasedPassesTest` and `ReleasedDataFolderTest` open the wrong pass as a1a7b0c7 stored it.
- **Cost:** None.
- **What failed:** The first fix compared the text as written: see `breakgate-constant-now-cuts-wait`.
