# A long chain of timed cells kept a core busy after its job had ended

Case `mill-wide-timed-step-outlives-job`, found by a tester (a model). The release has it too.

- **How it showed:** One event runs down 15,000 cells, each with a timer. The job failed at its time limit, but the node stayed busy for 46 s more.
- **Cause:** The listing of a marking's steps polled `Interruption`, but the work on their images did not. That is a pass over all clocks for each of thousands of moves.
- **Fix:** Three polls. `SmallSets.statesOf` polls for each question about a marking with many clocks or a wide window, which covers images and counts of edges.
  `ClockEffects` polls before it builds an action, which also covers backward searches. `SingleStates.findLeaders`, which can be quadratic in the clocks, polls after each 64 candidates.
- **Test:** `WideMarkingInterruptionTest` has a case for each. All three fail without the fix.
- **Cost:** Not measured. A marking with few clocks and narrow windows meets a poll only when an action is new to it.
