# `submit` waited anew for every 64 models

`clients-silent-cluster-wait-grows`. Found by the tester of the clients, which is a model. 300 models took 60 s on a silent cluster.

- **Cause:** Each call timed out on every member before it asked whether patience was over.
- **Fix:** For 8 s after a call has given up, others fail at once with its cause, unless one is served meanwhile.
- **Test:** `ClusterClientTest.callsThatFollowOneThatGaveUpDoNotWaitAgainAndLaterOnesDo`.
- **Cost:** A cluster that returns within those 8 s is missed by a command that exits 3 anyway.
