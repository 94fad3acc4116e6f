# Restarting a worker under a night of large models ended one leader after another

Case `clients1-restart-of-worker-ends-members`, found by a tester that is a model.

- **How it showed:** 300 jobs of 5 MB waited. After a worker's restart the leader died of a full heap, and then the next.
- **Cause:** One dispatch read the files of every job that it seated, and the session encoded up to 2,048 messages at once. Seats were counted, not weighed.
- **Fix:** The leader seats no further job while 48 MiB of cargo is undelivered. A session has at most 16 MiB on its way, and acknowledges a full frame at once. A node's jobs may have files of 96 MiB and a sixteenth of its memory.
- **Test:** `BusyDriversTest.theLeaderHandsOutLargeModelsAFewAtATimeAndAsFarAsTheyFit`.
- **Cost:** Fewer jobs with models of megabytes are under way at once.
- **Left:** A new leader does not know the size of the jobs that it takes over, so a node may hold twice its share until those end. What a model takes once it is parsed is still not weighed.
