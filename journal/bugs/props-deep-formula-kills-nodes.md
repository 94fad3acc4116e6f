# A deeply nested property ended the nodes that it was sent to

Case `props-deep-formula-kills-nodes`. Found by the tester `props`, a model.

- **Showed:** 97 nested parentheses under `--spread 3` ended two of three nodes with a `StackOverflowError` on the transport's thread.
- **Cause:** Formulas went to the owners as a Jackson tree, which that thread decoded with about 70 frames a parenthesis.
- **Fix:** They go as bytes in the form that a task has (`FormulaBytes`, `SetOrder.Select`), and the worker decodes them on its large stack. That also keeps a formula of
  200,000 terms within a message. A handler that overflows the stack now costs its message, not the process.
- **Test:** `ExtremeTasksTest.theDeepestFormulaReachesTheOtherNodes`.
- **Cost:** The node protocol changes.

`ThreadDeathTest` ended the thread of the links with a `StackOverflowError` in a handler, which is now only dropped, so the full suite hung there. It throws an `InternalError` on that thread instead, and asserts the same.
