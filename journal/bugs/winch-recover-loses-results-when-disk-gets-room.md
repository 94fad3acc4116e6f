# A lender whose disk got room served during the recovery, and lost what it acknowledged

Case `winch-recover-loses-results-when-disk-gets-room`, found by a tester that is a model.

- **How it showed:** The only member's disk was full, and a named node borrowed its copy. The disk got room, the member served, and the new generation superseded it. 38 of 57 acknowledged jobs got 404.
- **Cause:** Lending only reads. The lender kept trying to start, and the founder looked only for a later generation.
- **Fix and cost:** Those of [winch-recover-beside-hung-majority-loses-results](winch-recover-beside-hung-majority-loses-results.md). The fence belongs to the node, so it also holds for each later run.
  That closes a second gap too: a lender that had heard of the new generation, and could not set its copy aside, served again once it had room.
- **Test:** `RecoveryFenceTest.aRecoveryGivesWayToALenderThatHasServedAgain`, seen to fail before. The case passes: the command fails, and 0 of 72 are lost.
