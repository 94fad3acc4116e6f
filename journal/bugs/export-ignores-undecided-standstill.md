# An export marked no state for an undecided property

Case `export-ignores-undecided-standstill`. A tester, which is a model, left it as a lead without a script.

- **How it showed:** If `no_standstill` was undecided, no state was marked, as if it held.
- **Cause:** `Marks` took only the failures of the check.
- **Fix:** The states of such a configuration are judged one by one too, and labelled `undecided` if that is too costly.
- **Test:** `MarksTest`
- **Cost:** Such an export as DOT or with `--markings` takes longer.
