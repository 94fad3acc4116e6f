# A proof that had filled the memory began again, and waiting jobs were `STALLED`

Found by a model that ran a night on 64 machines.

- **How it showed:** proofs ran out of memory 43 times, each after about seven minutes, and began again on the same node. Jobs that only waited for cores were marked `STALLED`.
- **Cause:** any neighbour on the node, however small, counted as a reason to try again, and the later tries followed the ladder of a search. And after any restart, all waiting counted as a stall.
- **Fix:** the deciders are tried again only if others held much memory, or they themselves under a quarter of it, and only once. A job whose run lacks nothing but its turn is not stalled.
- **Tests:** `TakingTurnsTest.aProofThatRanOutOfMemory...`, `JobAccountingTest.norIsOneThatAwaitsCoresAfterAFault`. Both are simulated. I did not fill a real node with a proof.
