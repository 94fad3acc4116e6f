# The only member started on an older disk without a warning

Known to the project, and listed again by a reviewer, which is a model.

**How it showed.** Later jobs were 404. See the case `operator-K7-sole-older-disk`.

**Cause.** All that the member could compare went back with its disk.

**Fix.** Every other node stores how far it has seen that catalog come (`OlderDiskWatch`). If a new group starts from less, both log a warning with the two dates.

**Test.** `UnavoidableLossTest.aNodeThatHasSeenMoreWarnsOfTheOnlyMembersOlderDisk`, which also demands silence after a plain restart.

**Cost.** Beside an only member, each node asks every 2 s and writes a small file when the answer has changed.

**No fix** for the loss, so the case still shows. A cluster of one node has no witness, and the last 2 s may have none.
