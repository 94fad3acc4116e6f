# A very long time differed by method

Case `review-long-value-differs-by-method`. Found by a tester, which is a model.

- **How it showed:** Composition gave 6,000,000,000, and exploration nothing.
- **Cause:** The limit was applied before the times were multiplied by their unit.
- **Fix:** The job applies it to every method's verdict.
- **Test:** `PropertyNamesTest.bothMethodsLeaveOutTheSameLongTimes`.
- **Cost:** Composition gives fewer values.
- **What failed, or was guessed wrongly:** `ConclusionTest` demanded the value 4,294,967,294, against the manual. Keeping that was tried, but exploration cannot tell it from a longer one beside longer stays. The test now demands one less, and that this one is left out.
