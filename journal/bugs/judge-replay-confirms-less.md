# judge-replay-confirms-less

**Found by** the tester `judge`, a model. `replay` said "neither confirmed nor refuted" of a true trace against `live`, in a model of 30,006 states and 1,005 places,
which 22f48e5 confirmed.

**Cause.** Since 33d3dca, `InterpretedSets` charged the whole bytes of each state to the budget that had paid for work alone.

**Fix.** Work and memory have a budget each: the work of 22f48e5, and half of the heap. `ListedStates` holds a state as its difference from the first of its configuration, so places
that stand still cost no memory. An empty trace is listed once.

**Test.** `TraceCheckTest.theMemoryOfAListingIsNotTakenFromItsWork`.

**Cost.** A listed state is unpacked whenever a formula reads it. On a machine with a small heap, `replay` may leave unconfirmed what a larger one confirms.
