# The page showed a query's time as a count

Case `page-query-shows-time-as-count`. Found by a tester, which was a model.

- **How it showed:** A failing `leads to` was "9 of 22 states".
- **Cause:** The last property's value was taken for a count, and `holds` was not read.
- **Fix:** `query.js` words the answer as the command does, with its doubts. A failure has its trace.
- **Test:** `WebPageTest.aQueryThatIsJudgedShowsItsVerdictAndNoCount`.
- **Cost:** None known.
- **What failed, or is left:** A stored result does not say whether its value is a time, so the page looks for `leads to` in the formula.
