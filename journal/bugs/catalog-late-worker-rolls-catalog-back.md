# catalog-late-worker-rolls-catalog-back: a late worker took the serving catalog back to its old copy

- **Found by:** a tester, a model.
- **How it showed:** The power failed while a node was being added, and only that node had stored the new list. The members started and served. When the node started, they stopped, and went on from its copy. A cancelled job ran again, and all tokens ended.
- **Cause:** The leader passed a list on before storing it, and a founding with all members kept the old list. So the unknown list still outranked the one that had served since.
- **Fix:** The leader stores a list first. That is not enough, since the newcomer may be the leader. So the table says before each change which members are wanted, and a founding that finds others in its list issues a later one. See [the rules](../waiting-is-the-default.md).
  The operator's changes now also wait until a majority has stored the list of the last change.
- **Test:** `LateListTest`, for `catalog add` and for a stand-in. The case needed growth, and was ported to `catalog add`.
- **Cost:** One write before each change of members, and two syncs in the first founding after one that broke off.
