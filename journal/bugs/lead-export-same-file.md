# `export -o g.aut --markings ./g.aut` lost the table

A lead from a tester, which is a model. It is real: the test failed before the fix.

- **Cause:** The two paths were compared as text.
- **Fix:** The opened files are compared by their real folder and name, or by identity.
- **Test:** `OutputFilesTest.twoNamesOfOneFile...`.
- **Cost:** None.
