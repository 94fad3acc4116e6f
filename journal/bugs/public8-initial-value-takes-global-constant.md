# An initial value took a global constant for the block's own

Found by a tester that is a model. The rule is from the source of the IDE, which was not run.

- **How it showed:** `left := BATCH` started at the 3 of another file, not at the 12 of its block.
- **Cause:** Initial values and sizes saw only global names.
- **Fix:** They see the constants of their type first, and its variables hide global names. Algorithms read the same constants, and cannot assign them.
- **Test:** `BlockValuesTest.aBlocksOwnNamesHideGlobalConstants`.
- **Cost:** None.
