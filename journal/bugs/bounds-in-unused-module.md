# `within 2 - 5` was accepted in an unused module

Case `bounds-in-unused-module`. Found by a tester, which is a model.

- **How it showed:** The manual says that unused modules must be valid.
- **Cause:** `NumberChecker` left out the bounds of properties.
- **Fix:** It checks them.
- **Test:** `PropertyNamesTest.theBoundsOfAnUnusedModuleAreChecked`.
- **Cost:** None.
