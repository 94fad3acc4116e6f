# An urgent switch hid a fault from a property that reads no place

A developer, which is a model, noted the gap, and another reproduced it.

- **How it showed:** A part could spoil, against `AG (in A implies EF in Done)`. With a new urgent switch that first takes it out of `A`, the gate passed.
- **Cause:** A top-level property was guarded only in the configurations in which it reads a place or step.
- **Fix:** Elsewhere it watches all instances, over the switches between modes that its `in` tells apart.
- **Test:** `ObligationsTest.aPropertyThatReadsNoPlaceMayNotBeLeftBehind`, seen to fail without the fix.
- **Cost:** A new urgent switch that keeps something, into or out of a mode that such a property names, can be unsure.
- **Not changed:** A top-level `live` asks the same of every state, so no switch leaves it behind.
