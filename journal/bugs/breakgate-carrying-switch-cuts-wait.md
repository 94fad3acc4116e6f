# A wait is carried to an old switch that ends it

- **Case:** `breakgate-carrying-switch-cuts-wait`.
- **Found by:** A tester, which is a model, who read the redesign of the comparison.
- **Showed:** A new urgent switch took a slow press to an old mode that restarts it, and passed.
- **Cause:** Only new ending switches counted.
- **Fix:** Once a wait is diverted, `WaitRoutes` objects to each urgent ending that it can then reach.
- **Test:** `ObligationsTest.aWaitMayNotBeCarriedToAnOldSwitchThatEndsIt`.
- **Cost:** More edits of carrying switches are unsure.
