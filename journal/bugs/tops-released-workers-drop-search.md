# Workers that were stopped during an election dropped their states

Case `tops-released-workers-drop-search`, found by a tester that is a model.

- **How it showed:** All workers got `TERM` while one of them led. They were gone after 4 s, and the search began anew.
- **Cause:** A node gave its hand-over up after 2.2 s without a leader, which is less than an election. Its 4 s for keepers of checkpoints ran on meanwhile.
- **Fix:** It waits out 12 s without a leader. A node with checkpoints is not empty until a leader has taken over, and those 4 s begin again then.
- **Test:** `DrainTest.aNodeThatHoldsCheckpointsIsNotEmptyDuringAnElectionAndAwaitsOnlyThat`.
- **Cost:** If the members are stopped first, a worker with work ends up to 10 s later.

**The case was replaced.** Its set-up waits for five members, which the catalog no longer grows to. A variant pauses the leader for 8 s as six workers get `TERM`. The search kept all its states, and a fifth of them on 0.7.0.
