# disk-checkpoint-on-one-node: after one loss, later checkpoints rested on one node

- **Found by:** the tester `disk`, a model.
- **How it showed:** The node with an untimed search's copies came back empty. Three checkpoints later the searching node was killed, and the search
  started from nothing.
- **Cause:** `FileSeries` copied only the new files of the log, and trusted the holders that it had noted for the rest.
- **Fix:** Before each checkpoint a worker asks each holder which files of its log it has, and copies again those that are gone or whose holder is
  silent. `Checkpoints` now compares files by name when it collects garbage; by name and holders it would have deleted a file that was copied again.
- **Test:** `LostCopiesTest`, `FileServerTest.aNodeTellsWhichFilesOfASeriesItHolds`.
- **Cost:** One call for each worker and holder at each checkpoint, while the search goes on. A holder that is silent for 10 s costs a new copy of all
  that it held.

Left open: a copy that is present but has rotted is found only when it is read.

The first test had one seed, and passed without the fix too. It now has six, and looks at the states with which the next attempt begins.

A model judged the remainder by the promises, and did not rerun it. They say that a task with a damaged checkpoint falls back to an older one, so it has no line in the README.
