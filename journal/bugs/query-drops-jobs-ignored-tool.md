# A query dropped its job's ignored tool

A lead of a tester, which is a model. It has no case.

- **How it showed:** `query --job ID --ignore-tool-data B` stayed undecided over the tool A, which the job ignores.
- **Cause:** The option replaced the job's list.
- **Fix:** It adds to the list.
- **Test:** `QueryCommandTest.theIgnoredToolsOfAQueryAreAddedToThoseOfItsJob`
- **Cost:** None.
