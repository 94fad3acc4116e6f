# A locale's own digits ended every check

Case `public-locale-digits-end-commands`. Found by a tester, which is a model.

- **How it showed:** With a Persian locale, a built-in sample model did not parse.
- **Cause:** `%d` follows the default locale.
- **Fix:** `Main` sets the root locale.
- **Test:** `LauncherTest.aLocaleWithDigitsOfItsOwnChangesNothing`
- **Cost:** None.
