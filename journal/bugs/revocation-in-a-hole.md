# A revocation in a damaged part of a merged log was lost

Found by a fixer, which is a model, by reading. It has no case.

- **How it showed:** A token that only the merged copy had revoked went on working.
- **Cause:** The merge did not know that the copy had holes.
- **Fix and cost:** [All tokens end](../tokens-after-lost-writes.md#holes-in-a-merged-log) if a damaged copy went its own way.
- **Test:** `TokenLedgerTest.aRevocationInAHoleOfAMergedLogCounts`, and `aHoleInACopyOfTheCatalogsOwnPastEndsNoToken`.
