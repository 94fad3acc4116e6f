# E1: the fault simulation ran without the search by stretches

Case `E1`. Found by a model that read the history.

- **How it showed:** The product scouts for stretches, and the main fault simulation did not.
- **Cause:** b31a615 made `scouts` false by default.
- **Fix:** `SimulationTest` scouts in its runs under faults, as the product does (ca220c4).
- **Test:** `SimulationTest`. It passed with scouts at 22f48e5 too.
