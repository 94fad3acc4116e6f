# `recover` refused beside a member whose disk had hung in an election

The form `FROZEN=leader` of the case `yard-frozen-follower-blocks-recover`, found by a tester that is a model. The refusal came with 9715169e.

- **How it showed:** The leader's disk froze, another was elected, and the others were lost. The command changed nothing, and advised to stop the node that had the only copy.
- **Cause:** The deposed leader stores the next term under Ratis's lock, and a look waited for that lock.
- **Fix:** A look takes the lock only to confirm that the member leads. Ratis gives up the role before it stores the term. The log's end never depended on that lock.
  A term that is not stored yet can only raise the next generation.
- **Test:** `HungDiskTest.whatOnlyAMemberThatHangsInAnElectionHoldsIsRecovered`. The tester's script was not kept. A new one, on four processes with a preloaded library that holds up writes, failed before and passes now.
- **Not done:** No lock at all. A look could then pair the leader's role with its successor's term.
- **Left:** A look that sees a leader in the instant before it is deposed and hangs still waits, as does one whose reads hang. The command then changes nothing.

A model did not rerun the remainder. The manual says that a recovery changes nothing beside a node that cannot tell what it holds, so it has no line in the README.
