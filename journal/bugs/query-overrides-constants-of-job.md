# `query --job --set` replaced the job's own constants

Case `query-overrides-constants-of-job`. A tester, which is a model, left it as a lead without a script.

- **How it showed:** The answer was about another model than the job's, though the help says that a job keeps its own `--set`.
- **Cause:** The command's values were laid over the job's.
- **Fix:** Another value for a constant that the job has set is refused. Other constants may still be set.
- **Test:** `SetConstantsTest.aQueryCannotChangeWhatItsJobHasSet`
- **Cost:** Such a query now needs the model file.
