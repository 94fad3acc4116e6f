# E4: the fault simulation put less strain on memory than before

Case `E4`. Found by a model that read the history.

- **How it showed:** Properties were simulated with no demand on memory, the demand of the other runs was lower than before, and the deep-graph test left packed seeds out.
- **Cause:** 01a987e, c2aa88f and 0f366db, in that order.
- **Fix:** The demand again reaches four times a node's memory, and properties are simulated under one (ca220c4).
- **Test:** `SimulationTest`, with the new `noVerdictIsWrongWhenMemoryIsShort`.
- **Not changed:** The deep-graph test still leaves packed seeds out. They get no stretches, which are its subject.
