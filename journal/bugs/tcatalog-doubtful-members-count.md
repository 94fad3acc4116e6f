# `--nothing-restored` counted members that could not show all they had acknowledged

- **Found by:** the tester of the new command, a model, before any release had it.
- **How it showed:** With a true statement, jobs were unknown, a cancelled job ran, or a revoked token worked.
  - `tcatalog-damaged-tail-counts-as-whole`: one bit had flipped in the last entry of a log.
  - `tcatalog-damaged-list-starts-old-members`: one bit had flipped in a list of members, so the list of the last founding was used.
  - `tcatalog-seed-counts-but-is-passed-over`: an emptied member had got a seed, and the power failed again before the election.
- **Cause:** The command reused the judgements of a founding with all members. There, another copy makes up for a tail that is taken for torn, for a list that is taken for absent, and for a seed that is passed over.
- **Fix:** In doubt a member does not count: if anything but zeros follows its last sound entry, or if its only own copy is of a later group than the source. The command also refuses if the source's table shows two changes of members since the list.
- **Test:** `PowerCutTest.aLogWhoseLastWriteIsDamaged…`, `.aSeedOnAnEmptiedDisk…`, and `HealingTest.membersThatHaveLostTheirLastList…`. `HealingTortureTest` now allows a refusal beside a torn write.
- **Cost:** The command refuses after a write that the power cut has torn, unless the others are a majority. Damage that leaves no trace, such as zeros over the whole last entry, is a limit: the mark of committed writes is not synced.
