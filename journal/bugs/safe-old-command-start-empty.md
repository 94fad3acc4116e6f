# An earlier command's advice can start an empty catalog that supersedes the members

Case `safe-old-command-start-empty`. Found by the tester `safe`, which is a model. Fixed if the node is upgraded while the members run and its catalog has no job. Otherwise **still open**.

- **How it showed:** An earlier release's `catalog recover --start-empty` names a node that still runs that release, and an empty catalog starts there. Once the node was upgraded, the members set their copies aside,
  and 3 of 3 results were gone. If the command names no such node, it fails and changes nothing.
- **Cause:** Earlier commands take this release's nodes for dead, and give that advice: see [vault-other-build-command-says-start-empty](vault-other-build-command-says-start-empty.md). Their words cannot be changed.
- **Fix:** Before a copy that an earlier release recovered makes its first call, `MistakenRecovery` reads it. If it holds no job, the node looks at the former members. If they have a leader, or all answer and the recovery has
  no further member, it sets its own copy aside, which loses nothing. A sole member [needs only one sound copy](plumb-empty-recovery-beats-two-running-members.md).
  That copy gets no number in `set-aside`, or a later recovery could prefer it to the members' earlier generation.
- **Tests:** `OtherReleaseTest.anEmptyCatalogThatAnEarlierReleaseStartedBesideTheMembersSupersedesNothing`, which fails without the fix, and two in which the recovery must prevail.
  On separate processes, 0 of 3 are lost with the command of 22f48e5, also if it names a member. The latter holds for db93b1b too.
- **Cost:** The first start of a catalog that an earlier release has recovered checks its snapshot twice. If it has no job, it also waits for two looks at the former members, of up to 3 s each.
  The operator must put the former connection file back, as the log says.
- **Weighed and dropped:** Letting members ignore a recovery that they never heard of. That is true of every rightful one too, so former members would serve beside their successors for good.
- **Left, if that catalog has taken a job:** Both have acknowledged writes, and one must give way. This is [a recovery beside a majority](operator-K7-recover-beside-majority.md).
- **Left, if the members are down or silent at that start:** The node sees just what it sees after a rightful recovery, so it must serve, and may take a job at any moment. Giving way later while it still has none
  would need all returning members to hold their copies until it has decided. That was not tried. `OtherReleaseTest.anEmptyOneThatIsUpgradedWhileTheMembersAreDownSupersedesNothing` is expected to fail.
- **Checked** by `check`, a model that wrote neither fix nor tests. The former test, which was expected to fail, started the node before the members. That order lives on in the one that is still expected to fail, and fails there on the lost job.
  The passing test that took its name no longer gave the members the rewritten connection file, so it now runs with either file. All four forms fail with the commit before the fix.
