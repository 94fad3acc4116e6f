# breaknote-empty-register-erases-note: an older disk was taken for a restore

- **Found by:** the tester `breaknote`, a model.
- **How it showed:** The only member served at once from an older data folder, and denied three results. The folder had been copied with hard links, or just after the catalog was moved into it.
- **Cause:** Any copy beside an empty, unreadable or new register counted as the manual's restore, which erases the note.
- **Fix:** An unreadable register is no longer an empty one. And a restore accepts only the loss of earlier runs: a new register takes the date at which its data folder was filled, and a later note stays.
  The second input has the very bytes of a restore, and was first thought to have no fix. Its dates differ.
- **Test:** `NotedWritesTest.aDamagedRegisterIsNoSignOfARestore` and `norIsADataFolderThatWasFilledBeforeTheLastRun`.
- **Cost:** A restore needs `catalog recover` if its data folder was prepared while the member still ran, or the clock was set back in between.
- **What remains:** A folder that holds only a catalog, and is copied back without its dates, is the manual's restore in every respect. It is taken for one.
