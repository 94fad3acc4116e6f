# Undecided properties left configurations green

Case `page-undecided-shows-green`. Found by a tester, which was a model.

- **How it showed:** The page said "ok" and "Nothing was found", and beside a finding Night did not mention them.
- **Cause:** As for `page-query-row-ticks-broken-modes`. Night also listed each job under one heading only.
- **Fix:** The same change to `judge`. The list "Undecided" and the row now show every job that leaves something undecided, with the first five names.
- **Test:** `WebPageTest.whatTheWholeModelLeavesUndecidedShowsInEachConfigurationAndBesideAFinding`.
- **Cost:** None known.
