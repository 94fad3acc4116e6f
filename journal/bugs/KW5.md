# `zero_time_cycle` was lost without a word

Case `KW5`. Found by a model that read the project's records.

- **How it showed:** A cycle beyond the sample gave no warning unless it was denied.
- **Cause:** Only a denied warning was followed up.
- **Fix:** A task of up to 100,000 states is searched in full. If it is larger, or that search fails, the warning says that a cycle is not ruled out.
- **Test:** `ConclusionTest.aCycleBeyondTheSampleIsWarnedOfOrElseSaidToBePossible`.
- **Cost:** Where neither the structure nor the sample settles it, a small task is counted twice, and a large one gets that warning. Of the 14 generated families, `transfer` and `plating` do.
- **What failed, or was guessed wrongly:** Searching every task was not chosen, since it would double the largest checks for a mere warning.
