# Composition declined a few models, for want of the path to a standstill

**Found by** a long run of `MethodAgreementTest`, which a model made: 41 of 200,000 seeds were declined, where it allowed 21.

**Cause.** A target of `WitnessSearch` is a set of moments, and a path ends in any state that waits into one. So `Standstills` left out the moments that a state passes after it has missed a way out.
If every standstill of a configuration was such a moment, no target was left, and it declined the whole task, although it had the set of those states.

**Fix.** That set goes to `SetPaths.fromAnEntry`, as time locks do. It makes for the moments before the last edge, and then takes that edge.

**Test.** `MethodAgreementTest.aPathEndsInAStandstillAndNotInAStateThatWaitsIntoIt`. The class now allows no such decline at all.

**Cost.** None. If that search lacks memory, the standstill stands without its path, like any other goal.
