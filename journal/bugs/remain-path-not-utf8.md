# A path that is not UTF-8 is taken for another

Found by a tester, which is a model. Fixed in part.

- **How it showed:** `check` said `no such file` of a model that exists, if its path or the working folder had a Latin-1 byte. The recheck showed more: `--junit` and `--data` under such a path
  write to another name, with U+FFFD for each such byte, and say nothing.
- **Cause:** Java decodes the arguments and the working folder's name before the program starts, and the bytes are lost.
- **Fix:** Only of the message for a model, which adds `or its full path is not UTF-8`.
- **Test:** `LauncherTest.aModelWhosePathIsNotUtf8IsNotJustCalledMissing`. `aReportIsWrittenWhereItWasAskedForThoughThePathIsNotUtf8` is expected to fail.
- **Not done:** Refusing all such arguments. A node whose `--data` is such a path has always used the other name, and would no longer start.

**Left.** Such a path cannot be named. What is written there goes to the other name.
