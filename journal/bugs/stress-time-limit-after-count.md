# The time limit did not hold once the tasks were answered

Case `stress-time-limit-after-count`. Found by the tester `stress`, a model.

- **Showed:** 400 failing `live` properties ran for over a minute past `--time-limit 11`.
- **Cause:** Each ran the line on for its likely cause, even from the same state. Neither that nor the replays could be interrupted.
- **Fix:** `Jams` runs the line once for each state, within one budget for the result. A second past the limit, replays and hints are interrupted: the verdicts stand, and the
  remaining traces are left out. A job that gives up has a second each for its last search and its last replays.
- **Test:** `OwnPropertiesInterruptionTest`, `InterruptionTest.anInterruptionOfTheReplaysCostsOnlyTheTraces`, and `ExtremeModelsTest.eachOfManyFailuresNamesItsLikelyCause`.
- **Cost:** Past some thousand failures in a large net, the later ones name no likely cause. With thousands of wide traces, a job that gives up can end about 2 s later than
  the manual says.
- **Tried on the way:** at first the warnings, which come after the replays, were interrupted too, and the job then failed. They are now shielded.
- **Looked at again, and left:** 7,000 wide traces ended 4 to 5 s past the limit on a busy machine, start-up included. The graces of the step, the tracing, the last search and the replays add up.
  One deadline for all would take the time from tracing, and cost ordinary jobs their counterexamples on a busy node. `InterimAnswersTest.theTracingAtTheLimitLeavesAPartOfItsTwoSecondsToTheReplays` shows that the tracing alone is allowed the whole 2 s, and is expected to fail.
