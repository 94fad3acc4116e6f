# A wait across a switch cost a scanned line its zones

Case `zones-wait-across-switch-loses-scan`. Found by a tester that is a model.

- **How it showed:** A line that is counted in seconds was searched again with diagrams, and had not ended after ten minutes.
- **Cause:** The task that follows the wait has a sink, with one long timer and no scan. One such configuration made `ScanCycle` give up for all.
- **Fix:** A configuration with a single clock does not count, since it is small in any form. That covers a user's own such mode too.
- **Test:** `ClockSetKindTest.aConfigurationWithOneClockDoesNotCostAScannedLineItsZones`.
