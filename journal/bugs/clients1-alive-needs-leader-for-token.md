# With a token, `/alive` needed a leader

Case `clients1-alive-needs-leader-for-token`. Found by a tester, which was a model.

- **How it showed:** A member without a leader answered 503.
- **Cause:** Only the leader could tell a token, unless the member had admitted it within 2 minutes.
- **Fix:** A token now ends with a seal, which any member can check. If no leader answers, its last word or else the seal admits to `/alive` and to the page's files, and to nothing else.
- **Test:** `ApiServerTest.withoutALeaderThisClustersTokenGetsOnlyWhatShowsNothing`.
- **Cost:** A token has 160 random bits, in place of 256.
- **What failed, or is left:** A token of 0.5.0 has no seal, so it needs to have been used at that member since its start. Without a leader, a member that has not heard of a revocation still says that it is alive.
