# An output whose path is not UTF-8 got another name

Case `KL14`. It was a known issue, first shown by a tester, which is a model.

- **How it showed:** `--junit` and `--data` wrote to a name with a replacement character.
- **Cause:** Java decodes arguments and the working folder with replacements.
- **Fix:** `PathConverter` refuses such a path with exit 2. A name that really holds that character is still accepted.
- **Test:** `LauncherTest.anOutputWhosePathIsNotUtf8IsRefusedAndNotWrittenElsewhere`. It replaces a test that was expected to fail, and that demanded the file under its own name.
- **Cost:** Such paths still cannot be used.
- **What failed or was set aside:** The raw bytes could be read from `/proc`, but are lost wherever a path becomes a string or a `File`. That was not built.
