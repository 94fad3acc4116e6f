# With one link cut, a spread search was tried 20 times on the same nodes

Case `history-failed-link-retries-same-group`, found by a tester that is a model.

- **How it showed:** It took 100 s to go on with fewer nodes, or 7 minutes if the link dropped its traffic in silence.
- **Cause:** `SpreadPlacement` narrowed a group only after 20 breaks in a row, and any checkpoint reset that count, even one that was no further.
- **Fix:** From the fourth break in a row, each halves the group. Only a checkpoint that is further resets the count. A task that needs its group's memory still keeps it for 20 breaks.
- **Test:** `SavedWorkTest.aSpreadSearchSoonDoesWithoutALinkThatIsCut`.
