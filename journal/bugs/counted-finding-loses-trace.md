# A focused count's finding lost its trace after a restart or a cancel

Found by a tester that is a model, who tried to break [the one table of answers](../one-table-of-answers.md).

- **How it showed:** with `--verdicts-only`, a count of one small mode found a violation 20,000 steps deep, and the job went on. After a restart of the node, or a cancel, the result had the finding with an empty trace and a false reason.
- **Cause:** the count posted its findings to the board without their moves, and kept the worded traces to itself. The board is all that a later driver or a cancelled job has.
- **Fix:** a partial count posts the paths of its built-in findings, as it did those of its properties.
- **Test:** `DecidingDriverTest.aFindingOfAFocusedCountStandsThoughTheWholeCountThatFollowsIsCutOff`.
- **Cost:** those paths are replayed twice.
