# A mode between two cuts their shared wait

- **Case:** `gate-mode-between-cuts-wait`.
- **Found by:** The design review, made by a model.
- **Showed:** A slow press passed once a mode without the property stood between the two that had it.
- **Cause:** Nothing recorded which switches end a wait.
- **Fix:** `WaitRoutes` objects to a new ending switch if it is urgent, or if a carrying one has gone. The first idea, to object to each new ending switch, would have blamed every new mode.
- **Test:** `HiddenFaultsTest` and `ObligationsTest.aNewSwitchCutsAWaitOnlyIfTheWaitHasToTakeIt`.
- **Cost:** A new urgent switch that ends a local wait is unsure, unless its guard includes the response.
