# `export` crashed on a model whose own property fails

Case `clients-export-failing-property`. Found by the tester `clients`, a model.

- **Showed:** A `NullPointerException`, and no file.
- **Cause:** `Marks.of` took every failure with a trace for a built-in one, which has a configuration.
- **Fix:** It takes only those that have one.
- **Test:** `ExportCommandTest.aModelWhoseOwnPropertyFailsIsExported`.
- **Cost:** None known.
