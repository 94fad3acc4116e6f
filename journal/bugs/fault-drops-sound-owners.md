# One loss dropped sound owners too

Known bug N61. Found by testers that are models.

- **How it showed:** After one loss of 60, the next attempt had 57. On six nodes it had four.
- **Cause:** The next group was chosen like a new one, without nodes that were slow just then or whose core was due to the deciders.
- **Fix:** `TableHolders` seats all of them. An owner also keeps more of its batches while a silent node holds the polls up, since a sender with a gap counts as lost. See [the design](../recovering-a-share.md).
- **Test:** `SearchUnderChurnTest.aSurvivorThatIsSlowAtTheFaultKeepsItsPlace` and `aSurvivorKeepsItsPlaceThoughItsCoreIsNowDueToOtherWork`; `BatchLinksTest`.
- **Cost:** Other work shares a core until the search has shrunk.
