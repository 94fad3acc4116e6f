# An export into an unread pipe ignored its time limit

Case `KU25`. It was a known issue, first shown by a tester, which is a model.

- **How it showed:** It waited for ever, to open the pipe or to write.
- **Cause:** Neither system call can be interrupted by polling.
- **Fix:** `PipeStream` makes both on a thread that can be left behind.
- **Test:** `OutputFilesTest.anExportIntoAPipeThatNobodyReadsEndsAtItsTimeLimit`
- **Cost:** One hand-over between threads for each block of text.
