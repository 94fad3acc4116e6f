# `result --new-only` passed a job that was compared with nothing

Found by a tester that is a model.

- **How it showed:** A job with `--only` exited 0, with a green JUnit file.
- **Cause:** Without a comparison the exit code fell back to the plain one.
- **Fix:** Such a job exits 3 unless it has a finding, the command says why, and JUnit has an error in `new findings`.
- **Test:** `MorningTest.newOnlyPassesNoJobThatWasComparedWithNothing`. `ReleasedPassesTest` expected 0 for such jobs, and now expects 3.
- **Cost:** A night that mixes jobs with and without `--against` needs two commands.
