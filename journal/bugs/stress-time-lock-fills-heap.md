# Confirming a time lock filled the heap

Case `stress-time-lock-fills-heap`. Found by a tester that is a model.

**How it showed.** A counter of 65,536 values beside 1,000 idle valves ended with "out of memory: Java heap space".

**Cause.** `TimeLockSearch` paid for edges, but not for the whole states and lists of edges that it held.

**Fix.** It holds each state as its difference from the first, pays for those bytes (at most about 64 MB), and lists no edges. It tries the cones after 32 states that it has met, not expanded, which settles 32
concurrent lamps at once. If the end of a path is still too hard to confirm, the path is replayed and kept, with the engine's word for its end; it used to be left out. That holds for standstills too.

**Tests.** `ReplayClaimsTest.aTimeLockAmongVeryManyConcurrentStepsIsConfirmed` (seen to fail before), and `aLoopThatIsTooLongToFollowCostsNeitherTheVerdictNorTheTrace`.

**Cost.** `replay` confirms loops of up to some 300,000 states. It managed a few million in a small net before, with gigabytes of heap, and now exits 3 for those.
