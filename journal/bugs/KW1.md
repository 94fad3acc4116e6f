# A finite model was ended as if it were unbounded

Case `KW1`. Found by a model that read the project's records.

- **How it showed:** A slow search on disk was given up once a place held more than the sum of the model's numbers.
- **Cause:** Batches of batches multiply.
- **Fix:** The sum counts times each number but the largest.
- **Test:** `CeilingsTest.aProductOfTwoNumbersIsExplainedThoughNoArcsBoundIt`.
- **Cost:** An unbounded model with many large numbers now crawls until the disk's or the user's limit.
- **What failed, or was guessed wrongly:** It is still a guess. A loop that doubles its tokens passes it: `aPowerIsExplainedThoughNoArcsBoundIt` is a known issue.
