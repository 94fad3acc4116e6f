# A working catalog stalls when a node knows newer members that are gone

Known to the project, and listed again by a reviewer, which is a model.

**How it showed.** The catalog waits for those members until `catalog recover`.

**Cause.** The newest list of members wins.

**Fix.** None. Members that are gone cannot be told from members that serve behind a cut. To go on until one answers would deny their jobs and honour tokens that they have revoked, knowingly.
The promises allow a stall, but no wrong answer. `OlderMembersTest.anOlderDiskStopsServingForGoodOnceItHasHeardOfNewerMembers` and `MergedCatalogsTest.aNodeThatIsNoMemberPassesTheNewestListOn` demand the stall in a state that looks the same to every running node.

**Test.** `UnavoidableLossTest.theCatalogGoesOnThoughANodeKnowsNewerMembersThatAreGone`, expected to fail.

**Cost.** None.

**Two suspicions that were tested, and lose nothing.** A recovery under a clock that is behind loses to an earlier one that it could not know, and its jobs are merged (`MergedCatalogsTest.aWrongClockDecidesOnlyWhoseMembersStay`).
The old machine of a name that was added again elsewhere gives its copy up once it reaches a member (`MovedMemberTest`).
