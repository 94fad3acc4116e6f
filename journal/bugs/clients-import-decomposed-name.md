# A file with a decomposed name could not be imported

Case `clients-import-decomposed-name`, found by the tester `clients`, which is a model.

- **It showed:** `no such file` for a file that `ls` shows; with both spellings present, the other was read.
- **Cause:** The lexer composes strings, and only that form was looked up.
- **Fix:** `DiskPaths.asStored` matches each non-ASCII part of a path against the folder's entries in NFC, and refuses two different entries that match. `FileIndex` does the like for files sent through the API.
- **Test:** `LauncherTest.anImportFindsAFileWhoseAccents...`, `SourcesTest.sentFilesAreFoundWhateverTheFormOfTheirAccents`.
- **Cost:** A folder is listed for each non-ASCII part of an import.
