# A query dropped the doubt about unread tool data

Case `review-query-drops-tool-data-doubt`. Found by a tester, which is a model.

- **How it showed:** `check` exited 3 on a net where `query` gave a plain answer.
- **Cause:** `QueryReport` took only the query's own verdict, and `Sources.withQuery` forgot the ignored tools.
- **Fix:** The answer lists the doubt and exits 3. `query` takes `--ignore-tool-data`, and `--job` keeps the job's.
- **Test:** `QueryCommandTest.unreadToolDataLeavesTheAnswerUndecided`.
- **Cost:** Scripts that query such nets need that option.
