# Renumbering with reordering makes an old finding new

- **Case:** `engineer-renumber-and-reorder-blamed`.
- **Found by:** A tester, which is a model.
- **Showed:** `s1, s2` became `s2, s3` and changed lines, and `s3.quick` was new.
- **Cause:** Either all shared names or all positions had to stay.
- **Fix:** `SharedNames` lets a name move if names beside it have come or gone. Dropping the ties altogether was not done: two stations that exchange their arguments must give a new finding.
- **Test:** `ObligationsTest.renumberedStationsMayChangePlacesButNotTheirFaults`.
- **Cost:** None.
