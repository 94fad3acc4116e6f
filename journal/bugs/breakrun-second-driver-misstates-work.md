# A check of 50 s said that it took 4

Case `breakrun-second-driver-misstates-work`, found by a tester that is a model. No release has it.

- **How it showed:** A job ran to its time limit in search of a far trace, and its `work.seconds` was 4.
- **Cause:** The result was that of the second driver, which waits for no trace, with the time at which that had ended.
- **Fix:** `VerdictsFirst.fuller` gives it the job's time.
- **Test:** `VerdictsFirstTest.theResultHasTheWholeJobsTime`.
- **Left, by reading:** Far traces that only the first driver has found go with its result. Four models did not show that.
