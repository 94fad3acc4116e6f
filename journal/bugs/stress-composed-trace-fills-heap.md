# Composition filled the heap while it traced a property

Case `stress-composed-trace-fills-heap`. Found by the tester `stress`, a model.

- **Showed:** 26 sensors on one event: exit 3, out of memory, for a model of four states.
- **Cause:** `SetPaths.descend` listed all 2^26 steps of a state. `TraceBuilder` did the same for `EX`, loops and response times.
- **Fix:** Composition takes the steps of each moment as a set, and intersects that with where the trace must go (`SetPaths.anyCandidate`).
- **Test:** `ExtremeModelsTest.aFailingPropertyHasItsTrace`, with 36 to 60 sensors.
- **Cost:** None known.
