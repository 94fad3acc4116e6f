# A command with a full heap called complete jobs failed

Case `clients2-full-client-calls-jobs-failed`. Found by a tester, which is a model.

- **How it showed:** `check --cluster` printed `failed`, with the job's id, for jobs that were complete. `result` of 2,283 jobs filled 1 GB.
- **Cause:** That of `clients2-night-keeps-all-traces`. Besides, `result` fetched all results before it printed one, and only a lost cluster was known to be no status of a job.
- **Fix:** `JobWatcher` fetches no further while 4 MiB wait for a decoder, also without `--wait`. Whatever trouble `check` has with a job, it shows the job as last seen, with an `error`. A result that `result` cannot read, or that no command can put into words, gets a line without a status.
- **Test:** `LongNightTest.theCommandsOfAClusterKeepNoResult`, seen to fail before; `ClusterChecksTest`; `OutputFilesTest.aResultThatTheCommandCannotReadGetsNoStatusAndHoldsUpNoOther`.
- **Cost:** A JSON line can lack `status`, if one result alone is too large for the command. The exit code is then 3.
- **What failed or was set aside:** `result` could have said `running` too, but it has never seen the job run. To print no line would shift the others.
