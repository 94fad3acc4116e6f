# disk-unreadable-file-never-mended: a member with a bad sector never came back

- **Found by:** the tester `disk`, a model.
- **How it showed:** It logged `Input/output error` once, without the file's name, and kept trying for ever.
- **Cause:** Only a wrong checksum counted as damage.
- **Fix:** A read that fails in a file that opened is a `ReadFailure`, which names the file. After a minute of them the copy is treated as a damaged
  one: it is set aside once a sound copy that reaches its mark has answered. A failed open or write never counts. `recover` keeps what lies before an
  unreadable part of the only log.
- **Test:** `IoErrorTest.aMemberWithAFileThatIsNeverReadAgainGetsANewCopy`, `aRecoveryKeepsWhatLiesBeforeAFileOfTheOnlyLogThatIsNeverReadAgain`.
- **Cost:** The member is out for a minute, and then needs a full copy.
