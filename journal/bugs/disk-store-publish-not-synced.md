# disk-store-publish-not-synced: a stored value was reused before it was durable

- **Found by:** the tester `disk`, a model.
- **How it showed:** A result that a second job had reused was gone after a power cut.
- **Cause:** `FolderStore.publish` did not sync the folder after its rename.
- **Fix:** It does, and readers of that value wait until it has.
- **Test:** `ReplicatedStoreTest.theNameOfAValueIsSyncedWhenItIsPublished`.
- **Cost:** One more sync on each holder for each value. Only `--keep-graph` waits for it.
