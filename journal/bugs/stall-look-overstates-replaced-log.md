# A member whose disk hung told of an entry that its files lacked

A lead of a tester, shown by a fixer; both are models.

- **How it showed:** A deposed leader held an entry that nobody else had, and its disk hung when it was to cut that off. `catalog recover` then failed with "its files end before entry 8", and advised to stop the node with the only copy.
- **Cause:** Ratis replaces entries in memory first, and lowers its synced index only once the files are cut. So the next leader's entry counted as synced.
- **Fix:** While an append replaces entries, a look ends before the first of them. No committed entry is ever replaced, so the copy still ranks by all that it has acknowledged and that counts.
  The limit holds only once Ratis has replaced the entry, since it may refuse the call.
- **Test:** `HungDiskTest.aMemberThatHangsBeforeItCutsItsLogTellsOfNoEntryThatItsFilesLack`.
- **Not shown on separate processes:** Two tries with paused followers did not set it off, probably since the leader took no entry alone. The test runs real members, with Ratis and files, in one process.
- **Cost:** One look-up in memory for each entry that a follower takes.
