# A paused member could make a job of a refused model

A lead of a tester, which is a model.

- **How it showed:** By reading, and then in a test. A command gives up on a paused member, and the next says `refused`. The first goes on, and submits the request that it still holds.
- **Cause:** A member did not look whether the command was still there.
- **Fix:** It passes on no job of an upload whose connection has been closed.
- **Test:** `ClusterClientTest.aMemberThatStoodStillPassesOnNoJobOfACommandThatHasGone`
- **Cost:** One read of the socket for each job.
- **What failed or was set aside:** A member that is paused after that look, or a proxy that keeps the connection open, can still make the job. Only a durable record of each refusal would rule that out, and a full catalog cannot write one.
