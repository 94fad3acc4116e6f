# A base configuration made a query miss the kept graph

Case `reuse-base-mode-defeats-kept-graph`. Found by a tester, which is a model.

- **How it showed:** After `--keep-graph`, a query explored all states again.
- **Cause:** The graph was published for all declared configurations, but the query's task has only those that switches lead to. It was also not published if one task covered a model whose exits never open.
- **Fix:** `WholeGraphs` publishes it for the task that a query has.
- **Test:** `WholeGraphsTest.aQueryFindsTheGraphBesideConfigurationsThatAreNeverEntered`
- **Cost:** None.
