# catalog-slow-syncs-never-replace: with syncs of over 2 s no list of members was issued

- **Found by:** a tester, a model.
- **How it showed:** A worker was added, and the dead member never removed.
- **Cause:** The leader gave the confirmation of its lead, which is a synced write, 2 s.
- **Fix:** It keeps the drawn list, and looks at the confirmation in its later steps. That ends by itself with the lead.
- **Test:** `SlowSyncTest.theMembersChangeThoughEverySyncOutlastsACall`.
- **Cost:** None.
