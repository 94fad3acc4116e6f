# A command gave up just before the new leader served

Case `command-gives-up-before-new-leader`. Found by a tester, which was a model.

- **How it showed:** A leader whose disk hangs is replaced after 35 s, and a command waited 30 s. The case has no script.
- **Cause:** The two limits were chosen apart, and were equal before the election was counted.
- **Fix:** A command waits 45 s for a leader.
- **Test:** `ClusterClientTest.outwaitsTheChangeFromALeaderWhoseDiskHangs`, with a clock of its own. It was not rerun with a hung disk.
- **Cost:** A stalled catalog is reported 15 s later.
