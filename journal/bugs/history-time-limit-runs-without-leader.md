# A job's time limit ran on while there was no leader

Case `history-time-limit-runs-without-leader`, found by a tester that is a model.

- **How it showed:** A job of 2 s failed at its limit of 35 s, since the only member was down meanwhile.
- **Cause:** The leader's count leaves an outage out, but a driver that survived had one timer on its own clock.
- **Fix:** A worker adds up the silences of the leader that were long enough to give it up (`LeaderlessTime`). `JobTimer` leaves them out, for the old model of a comparison too.
- **Test:** `ClusterJobTest.timeWithoutALeaderDoesNotCountAgainstTheTimeLimit` and `RejoiningDriversTest.aDriverKnowsForHowLongThereWasNoLeader`. The case passes.
- **Not chosen:** To let the leader end jobs. It learns that a job has begun only from its first request for a task, and a job that the store answers makes none.
- **Left:** A limit that falls in the first 2.2 s of an outage still ends the job, since that silence is not yet known to be one.
