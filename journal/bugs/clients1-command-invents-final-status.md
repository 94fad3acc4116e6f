# A command that lost the cluster invented a final status

Case `clients1-command-invents-final-status`. Found by a tester, which is a model.

- **How it showed:** `check` printed `refused` or `failed` for a job that ran on. `submit` did not name a job whose reply was lost.
- **Cause:** The command's own failure was reported as the job's result.
- **Fix:** The job is shown as last seen, `queued` or `running`, with the cause in `error`. An unanswered submission names its id in `error`.
- **Test:** `TokensTest.aCommandThatLosesTheClusterSaysNothingFalseOfItsJob`
- **Cost:** None. The exit code is still 3.
- **What failed or was set aside:** The id of an unanswered submission is not put into `job`, where scripts would take it for an acknowledgement.
