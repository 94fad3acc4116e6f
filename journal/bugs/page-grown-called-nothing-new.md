# The page calls a grown value nothing new

- **Case:** `page-grown-called-nothing-new`.
- **Found by:** A tester, which is a model.
- **Showed:** The command said "1 GROWN value", and Night hid the revision as fine.
- **Cause:** The page had its own copy of the judgement.
- **Fix:** The list of jobs has the `judgement` of `AgainstText`, and the copy is gone.
- **Test:** `WebPageTest.aGrownValueNeedsAttention`. Two of its other tests now expect the command's capitals.
- **Cost:** A job in the list gains a field.
