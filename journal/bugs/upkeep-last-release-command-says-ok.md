# An earlier command was admitted, and misread results

Case `upkeep-last-release-command-says-ok`. Found by a tester that is a model.

- **How it showed:** The command of 0.6.0 printed "ok, no deadlock" for a job with `--only`, and could not read `status` beside a decided job.
- **Cause:** The cluster told earlier commands only by accidents of their requests. Nothing stated which results a command can read.
- **Fix:** The command sends `Protocols.RESULTS` in its `User-Agent`, and a lower number, or none, gets 406.
- **Test:** `MisreadJobsTest.aCommandIsRefusedIfResultsHaveChangedSinceItsRelease`.
- **Cost:** The command of 0.7.0 is refused too, since it cannot read `no_effect`.
