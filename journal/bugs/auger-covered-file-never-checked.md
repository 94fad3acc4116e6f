# A file of the log that the snapshot covers is never checked

Case `auger-covered-file-never-checked`, found by a tester that is a model. **Still open: no fix was tried, for lack of time.** Nothing is lost.

- **How it shows:** A bit flips in such a file of a follower, and goes unnoticed. The leader dies, and that follower must send the file to a member that lags. It restarts instead, and the catalog stalls until the old leader returns.
- **Cause:** `LogFiles.read` leaves covered files unread, so the scrubber passes them. Ratis keeps them for laggards.
- **Test:** `LogFilesTest.damageIsNoticedInAFileThatTheSnapshotWhollyCovers`, expected to fail.
