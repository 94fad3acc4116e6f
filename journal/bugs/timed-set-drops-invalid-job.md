# With a time in `--set`, a faulty model got no job

Found by a tester that is a model.

- **How it showed:** The night's `result --owner` exited 0 without the faulty revision. With the value in units it exited 2.
- **Cause:** The command turned the time into units, for which it had to read the model, and a mistake there ended the submission.
- **Fix:** A time goes to the cluster as it was written, and the reader converts it. So an old model in another unit gets the same time through the API too, and `status` shows what was typed.
- **Test:** `SweepTest.aFaultyModelGetsItsJobAlsoIfATimeIsSet`.
- **Cost:** A job's questions have the field `times`.
