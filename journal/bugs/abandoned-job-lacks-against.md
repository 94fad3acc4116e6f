# A job that the cluster gave up had no comparison

A lead of a tester, which is a model. It has no case.

- **How it showed:** A job with `--against` whose drivers kept running out of heap was `failed` without `against`.
- **Cause:** The leader wrote that result itself, and knew nothing of the old model. A result that was too large to store lost its comparison too.
- **Fix:** Both get an unfinished comparison, which is unsure. The leader tells from the files' table of contents whether there is an old model.
- **Test:** `JobLedgerTest.aJobThatIsGivenUpIsUnsureOfItsOldModelIfItHasOne`, `JobEndingTest.aComparisonThatIsTooLargeToStoreIsLeftUnfinished`
- **Cost:** The leader reads a job's packed files once more when it gives the job up.
- **Left:** The `failed` line that a command prints for a model that never became a job has no `against`.
