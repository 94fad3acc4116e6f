# The export of a query's job explored another model, six times

Case `stored-export-of-query-job-blames-store`. Found by a tester that is a model.

- **How it showed:** It exited 3, and blamed the cluster's store.
- **Cause:** To keep the graph it replaced the query by one that asks nothing. A controller's variable that only the query named was then no longer in the model.
- **Fix:** A job's own query is kept.
- **Test:** `ClusterExportTest.aJobIsExportedWhateverItWasAskedAndHoweverItEnded`.
- **Cost:** That query is answered again, mostly from the store.
