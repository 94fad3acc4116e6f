# tops-drain-empty-before-members-leave: a drain called a worker empty that the catalog still needed

- **Found by:** a tester, a model.
- **How it showed:** All workers were drained until they said `empty`, and deleted. They were still most of the members, so the catalog stalled.
- **Cause:** `TERM` waited for the leader to release an appointed member, and a drain did not.
- **Fix:** The leader calls a stand-in released once it is no member and the list without it is stored. One that cannot be removed is released if a majority answers without it. There is no growth any more.
- **Test:** `HealingTest.aStandInThatIsDrainedIsNeededUntilItIsNoMember`.
- **Cost:** The drain of a stand-in without which no majority is left waits until a named member is back.
