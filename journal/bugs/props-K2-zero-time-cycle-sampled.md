# `deny zero_time_cycle` passed on a sample

Case `props-K2-zero-time-cycle-sampled`. It was known before, and a tester that is a model made it real.

**How it showed.** A cycle that opens after 30,000 timed steps gave exit 0.

**Cause.** `FrozenStates` stops after a fixed amount of work, and nobody asked whether it had seen all states.

**Fix.** If the kind is denied and neither the structure nor the sample settles it, a further task asks `Claim.Free` of that part. Both methods take the largest set of frozen states that each have a step into it.
If that task fails, the warning is undecided. A warning that is not denied is still sampled, as documented, since deciding it would cost every check with a handshake a second count.

**Tests.** `ConclusionTest` (seen to fail before), and `OpenFaultsTest` against the listed graph. A build with all samples switched off also agreed with the Python reference on some 2,000 random models,
explored, by default and composed, with the kind denied in each.

**Cost.** A second count of each such part, only under `deny zero_time_cycle`. Its answer is stored. Tasks have a new kind of claim; the bytes of all others are unchanged.
