# With `LANGUAGE=de`, a mounted output file cost the verdict

Case `review-translated-error-costs-verdict`. Found by a tester that is a model.

- **How it showed:** `check --junit report.xml` exited 3 with an empty report, if that file was mounted on its own.
- **Cause:** Java has no error code for a rename onto a mount point, so `Replacements` knows it by the system's text. `LANGUAGE` translates that in spite of `LC_ALL`.
- **Fix:** The launcher unsets it, which covers every such text. Overwriting after any refused rename was the other choice, but that would write a secret into another user's file in a sticky folder.
- **Test:** `SurroundingsTest.soIsItWhereTheSystemSpeaksAnotherLanguage`. It can fail only where the C library has German messages.
