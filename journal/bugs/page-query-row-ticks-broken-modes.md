# A query's row had green ticks

Case `page-query-row-ticks-broken-modes`. Found by a tester, which was a model.

- **How it showed:** Night ticked a configuration whose properties fail.
- **Cause:** `judge` heeded only what was undecided in one configuration.
- **Fix:** What is undecided in the whole model bears on every configuration that is entered.
- **Test:** `WebPageTest.aQueryIsNotCountedAsOk`.
- **Cost:** None known.
