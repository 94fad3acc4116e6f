# Members that are silent may be gone, or may serve behind a cut

Found by testers and reviewers, which are models. **All three are open.** Each has two histories that the acting nodes cannot tell apart. The tests are in `UnavoidableLossTest`, and are expected to fail.

**KL2: a replaced member serves on its old disk, with its old file.** Disk and file are from before the successor existed, and no other node answers. That is also an ordinary restart of an only member,
which must serve. Test: `aReplacedMemberWithItsOldDiskAndFileWaitsForItsSuccessor`.
On a machine that has stayed up, its [note](../notes-in-memory.md) now shows that a disk was put back. With a newer file it waits, now also [after an early release's recovery](KL6-both-early.md).

**KL3: `catalog recover` beside a majority that is cut off.** The command and its node get no byte from that majority, just as if it had burnt, and then the recovery must succeed.
The majority cannot stop by itself either, since it only sees one member missing. Test: `aRecoveryBesideAMajorityDeniesNothing`.

**KH7: a node brings a newer list whose members are all gone.** The catalog sees the same if they serve behind a cut, as in `MergedCatalogsTest.aNodeThatIsNoMemberPassesTheNewestListOn` and
`OlderMembersTest.anOlderDiskStopsServingForGoodOnceItHasHeardOfNewerMembers`. To go on would knowingly deny their jobs and admit tokens that they have revoked, so it stalls, which one command ends.
Test: `theCatalogGoesOnThoughANodeKnowsNewerMembersThatAreGone`.

| Attempt at KH7 | Outcome |
|---|---|
| A running member only calls wholly new members, and takes their list once one of them answers | Built and undone. The test above passed, but the first of the two earlier ones failed: the old member no longer gave way to successors behind a cut. |
| A founding on restored disks issues a new edition of its list | Built and undone. `OlderMembersTest.olderDisksThatHaveElectedALeaderGiveWay` failed: the backups outranked their living successors. |
| Go on if most of the newer list's members are in the restored catalog, so that this list cannot be serving | On paper. The node's list may itself be outdated, and its silent member may serve with still newer ones. Today's stall ends that second catalog, and this rule would not. |

The last history defeats any such rule: the members hear the same whether the silent ones are gone or serve. Only the operator knows.
