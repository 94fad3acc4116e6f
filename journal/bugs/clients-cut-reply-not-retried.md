# A reply that a proxy cut ended the command

Case `clients-cut-reply-not-retried`. Found by a tester, which was a model.

- **How it showed:** `status` exited 2 with "malformed JSON", beside two healthy members.
- **Cause:** Any 200 counted as served, and was parsed later.
- **Fix:** `WholeReplies` tests a reply before `Failover` takes it. A value that the store lacks is now 204, and not an empty 200.
- **Test:** `ClusterClientTest.passesOverAMemberWhoseProxyCutsItsReplies`.
- **Cost:** None known.
