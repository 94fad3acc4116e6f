# Rules that were imported through a link failed their folder

Case `breakout-linked-library-fails-folder`. Found by a tester, which is a model.

- **How it showed:** A sound folder exited 2. This was a regression from the fix of `clients-model-left-out-as-library`.
- **Cause:** Imports were matched without resolving links to files, and only those of files that nobody imports counted.
- **Fix:** A file without a configuration is matched by its real path against the imports of every file that is checked.
- **Test:** `ModelFolderTest.rulesAreALibraryHoweverAModelImportsThem`
- **Cost:** None.
