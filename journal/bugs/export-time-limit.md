# `export --time-limit` did not limit the writing

A known issue, first seen by a tester that is a model.

- **Cause:** The limit belonged to the job, which ends before the walk begins.
- **Fix:** The walk runs in an `Interruption`, with what a local check has left of the limit. After a cluster's check it has the whole limit, since a result does not tell waiting from work.
- **Test:** `OutputFilesTest.anExportThatIsStillWritingAtItsTimeLimitEnds`, which failed before.
- **Cost:** An export that outlasted its limit now exits 3 and leaves no file. A pipe that nobody reads still holds the command up.
