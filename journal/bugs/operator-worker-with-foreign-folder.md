# Another cluster's folder made every member give up its copy

Case `operator-worker-with-foreign-folder`, found by a tester that is a model.

**How it showed.** One worker was started on the folder of a test cluster that had once been recovered. All three members set their copies aside, and one deleted its own after 20 turns.

**Cause.** A copy did not know whose it was, any later generation was obeyed, and `set-aside` dropped its oldest entry at every turn.

**Fix.** A roster holds the digests of the certificates under which the catalog has run. A call or a standing without one in common counts as silence. `set-aside` is pruned only by a member that has caught up.

**Test.** `ForeignCopyTest`, `StoredRosterTest`, `SupersededCopyTest.noneIsDeletedBeforeTheMemberHasCaughtUp`.

The rules and their costs are in [old-members.md](../old-members.md).
