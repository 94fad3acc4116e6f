# A slow `catalog replace` failed, and then advised a recovery

Case `admin-slow-replace-says-no-leader`. Found by the tester `admin`, which is a model: a copy that took over two minutes ended the command, and each rerun said that the catalog had no leader.

**Cause.** The command waited 20 s for a leader with no change under way, and had one message for all that could be in the way.

**Fix.** It waits for as long as the leader shows a change under way, and that time does not count against its limit. Ratis gives up a change whose newcomer has been silent for 20 s.

**Test.** `RepeatedChangeTest.aChangeWhoseCopyTakesLongIsWaitedFor`.

**Cost.** None.
