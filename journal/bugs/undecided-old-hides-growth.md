# An old model's undecided property hid a grown value

A lead of a tester, which is a model. It has no case.

- **How it showed:** OLD's time limit left 39 of 100 properties undecided. All 100 values had grown. The comparison listed 61, and said nothing of the rest.
- **Cause:** OLD's undecided properties were named only if they were the revision's new findings.
- **Fix:** If there is no new finding, `error` names the properties of the revision that OLD left undecided. The first line then says that OLD has no verdict. The exit code stays.
- **Test:** `UndecidedOldModelTest`
- **Cost:** None.
