# An empty ANY input took its neighbour's type

A model found it as a tester, and another fixed it.

**How it showed.** `F_GT` with a UINT count of 1 and an empty `IN2` gave TRUE. FORTE has `SINT#0` there, logs an error and gives FALSE.

**Cause.** Each pin that was still open got a type from its neighbours or consumers, and not only a value from outside.

**Fix.** An input that nothing feeds, or such an output of a composite, gets the first type of FORTE's variant. The built-in `AND_n`, `OR_n` and `XOR_n` have `ANY_BIT` pins for that. A selection that only feeds typed pins still gives its zero any type, since that changes nothing.
The fix would have made `OUT := INT#300` wrap around in a user's block with an empty `ANY` input, as it already did beside a wired SINT. Such a value is now not tracked.

**Tests.** `GenericPinsTest`.

**Cost.** Networks that combine an empty input with a UINT or a TIME are refused. The message says what to write.
