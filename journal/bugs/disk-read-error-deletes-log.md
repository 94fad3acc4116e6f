# disk-read-error-deletes-log: one failed read of an intact log deleted it

- **Found by:** the tester `disk`, a model.
- **How it showed:** One EIO at a start lost all ten results, in two of three variants without a message.
- **Cause:** Ratis throws a plain `IOException` both for bad bytes and for EIO. `LogFiles` took either for a torn end, and so did Ratis itself under
  `WARN_AND_RETURN`.
- **Fix:** `SegmentFile` reads a file whole, lets every error pass, and checks the frames in memory. `LogRenewal` alone cuts. Ratis opens the log
  under `EXCEPTION`, and finds only closed files, since it deletes an open one whose length it cannot get. `Folders.exists` and `Folders.list` replace
  the tests of `Files` that say "no" on an error. Ratis also ignores a truncation that fails, so the log's sync now fails if two files overlap.
- **Test:** `IoErrorTest.aLogThatCannotBeReadForAWhileLosesNothing`.
- **Cost:** We now depend on the frame format of Ratis's log. Each start closes the open file.
