# Work that was no search never gave way

Case `record-judging-starves-other-owners`, found by a tester that is a model. A night on 64 machines showed the same of proofs.

- **How it showed:** beside seven revisions that judged a slow property, another owner's search of ten seconds never started. In the night, 70 revisions' proofs held every core, and half of all revisions never had a turn.
- **Cause:** only the phase `SEARCHING` could be suspended. And a waiting task could take the core of an owner who had fewer, if that owner's search was the only thing that could be stopped.
- **Fix:** [all work takes turns](../all-work-takes-turns.md).
- **Tests:** `StarvationTest.workThatIsNoSearchYieldsToAnotherOwner`, `TakingTurnsTest`, `LocalTurnsTest`, `ParkedRunsTest`, `CoreTurnsTest`. In the case, the job now takes 4 s, as it does beside searches.
- **Cost:** judging that is stopped goes back to its search's last checkpoint. The leader's messages have a further order and a further report.
