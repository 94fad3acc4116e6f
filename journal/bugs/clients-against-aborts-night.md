# One revision ended a whole `check --against`

Case `clients-against-aborts-night`, found by the tester `clients`, which is a model.

- **It showed:** No result for it or later models, and no JUnit file.
- **Cause:** Markings and thresholds of unused modules were first worked out by the comparison, whose exception ended the command.
- **Fix:** `NumberChecker` works out every number of every module, so the revision is invalid by itself. Apart from that, any failure of one model's check, comparison or report becomes that model's result, and a trace file that cannot be written raises the exit code but stops nothing.
- **Test:** `OutputFilesTest.aBadNumberInAnUnusedModule...`, `aResultWhoseModelCannotBeHadKeepsItsVerdictAndHoldsUpNoOther`.
- **Cost:** Such models passed before, and are now invalid.
