# A new switch leads into a known deadlock

- **Case:** `engineer-new-way-into-known-deadlock`.
- **Found by:** A tester, which is a model.
- **Showed:** A new switch into a dead configuration, or a dropped guard of an old one, left its deadlock known.
- **Cause:** All ways into a line were reduced to one label on their target.
- **Fix:** The line has each way in from an entered configuration, with its source, guard and urgency.
- **Test:** `ObligationsTest.aNewWayIntoAKnownDeadlockChangesItsLine`. A row of `ComparisonTest.anEditOfAnotherLineLeavesAFindingKnown` expected the opposite of the manual, and was turned.
- **Cost:** Narrowing or removing a way in is unsure too.
