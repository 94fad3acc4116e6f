# A model that was never sent was given a job id

A lead of a tester, which is a model. It has no case.

- **How it showed:** With the cluster down, `check` said "if the model has arrived all the same, its job is ...", though no link was made.
- **Cause:** The message was older than the distinction between a lost reply and a member that was never reached.
- **Fix:** It says that the model was not sent. If a request may have arrived, also in an earlier round of the upload, it names the job.
- **Test:** `TokensTest.aCommandThatLosesTheClusterSaysNothingFalseOfItsJob`, which demanded the old message and now demands the new one.
- **Cost:** None.
