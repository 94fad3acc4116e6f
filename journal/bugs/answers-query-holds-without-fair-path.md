# A query held for lack of any fair path

Case `answers-query-holds-without-fair-path`. Found by a tester, which is a model.

- **How it showed:** `s.busy leads to s.done` plainly held, though nothing marks `s.done`.
- **Cause:** A query replaced `fair_path_exists` too.
- **Fix:** It is judged beside each query that fairness bears on. Unless it holds, the answer lists it under `undecided`, and the command exits 3.
- **Test:** `FairPathsTest.aQueryThatHasNoPathIsUndecided`.
- **Cost:** Such a query makes the search that a check makes.
