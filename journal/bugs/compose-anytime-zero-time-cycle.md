# A cycle with an `anytime` step got no warning

Case `compose-anytime-zero-time-cycle`. Found by a tester that is a model.

**How it showed.** `deny zero_time_cycle` passed a model of two states.

**Cause.** The sample kept only the steps with a transition that falls due. The definition has no such exception.

**Fix.** The sample and the exact search take every step.

**Tests.** `ConclusionTest.aCycleMayHaveAnytimeSteps` (seen to fail before), and `OpenFaultsTest`.

**Cost.** More models get the warning: any with timers and a button that can be pressed again and again while something is due.
