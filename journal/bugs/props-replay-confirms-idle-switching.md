# `replay` confirmed a `leads to` by a loop of idle switches

Case `props-replay-confirms-idle-switching`. Found by a tester that is a model.

**How it showed.** The trace of an old model replayed with exit 0 on a mended one, where the property holds.

**Cause.** `TraceCheck` took any closed loop for a path that avoids the response.

**Fix.** A loop of switches with no wait counts only if a state in it is at rest, or the response is out of reach. The same kind of mistake was in standstills: `replay` confirmed one whose every
path leads to a planned end, and now refutes it.

**Tests.** `ReplayClaimsTest` (seen to fail before).

**Cost.** None.
