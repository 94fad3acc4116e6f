# A job with `--keep-graph` threw a shared answer away

Case `sched-shared-count-thrown-away`, found by a tester that is a model.

- **How it showed:** It searched again for the graph, and failed at its time limit with no counts.
- **Cause:** `ClusterRunner` forgot the first answer when it asked again.
- **Fix:** That answer is the answer so far, and stands if the second run fails in any way.
- **Test:** `ClusterRunnerTest.theAnswerOfTheJoinedRunStandsWhateverBecomesOfTheSecond`.
- **Left:** Such a job still takes two searches. That costs only time.
