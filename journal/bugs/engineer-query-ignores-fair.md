# A count ignored `fair` and `rare`

Case `engineer-query-ignores-fair`. Found by a tester, which is a model.

- **How it showed:** `AF g.done` counted 1 of 2 states, though `AG AF g.done` held.
- **Cause:** `Claim.Count` had no scope, and `Claim.scope` had a default.
- **Fix:** A count has a scope, and the default is gone.
- **Test:** `QueryCommandTest.aCountHeedsFairnessThoughTheStoreHasItWithout`. `ReleasedDataFolderTest.aWrongPassOrCountDoesNotComeBackFromTheStore`.
- **Cost:** The format of tasks goes from 5 to 6, so all stored work is computed again once.
