# A second leader did not wait for the latest copy

Case `breakcat3-second-leader-skips-wait-for-copy`, found by a tester that is a model, in an [earlier fix](ops3-founding-serves-before-latest-copy.md).

- **How it showed:** A leader was paused while it waited for a slow node's copy. The next one served at once, and denied that copy's result for seconds.
- **Cause:** After a change of leader the wait was skipped, as if the last leader had always merged.
- **Fix:** The exception is gone. Every leader waits for a node that says that it has yet to set a copy aside.
- **Test:** `LeftoverExchangeTest.aNewLeaderWaitsForACopyThatIsStillBeingSetAside`, now also after another leader, seen to fail before.
- **Cost:** While such a node's disk hangs, each change of leader takes up to 30 s more. Others take no longer.
- **Left:** After a change of leader, a node that does not answer within 0.1 s counts as out of reach. Its copy is merged when it is offered.
