# disk-open-files-delete-log: the open-file limit made a member delete its own log

- **Found by:** the tester `disk`, a model.
- **How it showed:** A thousand clients against a limit of 1,024 files lost all 24 results of a sole member.
- **Cause:** Two causes. One is that of disk-read-error-deletes-log. The other showed only once that was fixed, when the case still failed: Ratis
  lists its storage folder with `File.listFiles`, takes the null of a failure for an empty folder, and then formats it, also under `RECOVER`.
- **Fix:** `RaftSettings` gives Ratis a folder whose listing is known without I/O.
- **Test:** `RaftSettingsTest`, and `IoErrorTest.aLogThatCannotBeReadForAWhileLosesNothing`.
- **Cost:** None. A member that is short of files still restarts its run until it has some.

The first guess, that `WARN_AND_RETURN` was the whole cause, was wrong. The new mark reported the second loss at once.

The second cause was read in the source of Ratis. The case meets it only by chance, and passed once before it was fixed.
