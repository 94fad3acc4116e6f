# Members that are silent may be gone, or may serve behind a cut

Found by testers and reviewers, which are models. **All three are open.** No code was tried: each has two histories that the acting nodes cannot tell apart. The tests are in `UnavoidableLossTest`, and are expected to fail.

**KL2: a replaced member serves on its old disk, with its old file.** Disk and file are from before the successor existed, and no other node answers. That is also an ordinary restart of an only member,
which must serve. Test: `aReplacedMemberWithItsOldDiskAndFileWaitsForItsSuccessor`.

**KL3: `catalog recover` beside a majority that is cut off.** The command and its node get no byte from that majority, just as if it had burnt, and then the recovery must succeed.
The majority cannot stop by itself either, since it only sees one member missing. Test: `aRecoveryBesideAMajorityDeniesNothing`.

**KH7: a node brings a newer list whose members are all gone.** The catalog sees the same if they serve behind a cut, as in `MergedCatalogsTest.aNodeThatIsNoMemberPassesTheNewestListOn` and
`OlderMembersTest.anOlderDiskStopsServingForGoodOnceItHasHeardOfNewerMembers`. To go on would knowingly deny their jobs and admit tokens that they have revoked, so it stalls, which one command ends.
Giving a restore a new edition was dropped on paper: a replaced member on a backup would then outrank its living successors. Test: `theCatalogGoesOnThoughANodeKnowsNewerMembersThatAreGone`.
