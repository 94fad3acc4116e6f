# `replay` takes minutes for a wide conjunction

**Found by** a tester, which is a model, as a lead.

**How it showed.** `replay` did not finish in 20 s for a formula of 3,000 conjoined `EF` in a model of two states.

**Cause.** To see whether a trace shows a conjunction to be true, `TraceCheck` took each operand in turn and evaluated all the others, each with a replay of the trace. Every check runs the same code on its own traces.

**Fix.** Each operand is evaluated once, and the positions at which one or several of them fail are noted.

**Test.** `TraceCheckTest.theOperandsOfAConjunctionAreNotCheckedInPairs` counts the replays.

**Cost.** None.
