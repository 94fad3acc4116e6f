# A set's number was used again in the wave that released it

**Seen** as an internal error of a long exploration on a busy machine, in about one run of five. It never was in a release.

**Cause.** An owner made a set when it planned the order, but removed a released one only when its sweep came. Each `GoalSearch` numbers its sets from the start, so a wave could release
a number and then make it, and the late removal took the new set. The backward search for a goal begins only if the forward one is slow, which is why load mattered.
The first guesses, a restart by the scout and a repeated wave, were wrong; the stack trace decided it.

**Fix.** The number is free as soon as the release is planned, and the old set stays a root of the collector until its sweep. `OwnedSetsTest` fails without that.
