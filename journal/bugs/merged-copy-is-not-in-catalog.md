# `status` called the only copy of missing jobs merged

Found by a tester that is a model. Its case is `operator7-merged-copy-is-not-in-catalog`.

- **How it showed:** A copy from before a change of secret was merged and stayed as `merged-...`. An older backup was then restored. Its jobs stayed missing, and `status` still called the copy merged.
- **Cause:** Nothing recorded into which history it had been merged.
- **Fix:** The leader that merged it writes a receipt into the catalog. A leader without that receipt has the copy moved back among the unmerged ones. A later gap in the history voids a receipt.
- **Not built:** To merge it again at each start would bring its expired jobs back at each start.
- **Tests:** `ForeignCopyTest.aMergedCopyThatStaysIsMergedAgainIntoARestoredCatalog` and `aMergedCopyThatStaysIsNotReadAgainByTheSameCatalog`.
- **Cost:** One key for each such merge, and one more call in the nodes' protocol, whose version this release has raised already.
  Copies that earlier releases kept have no receipt, and are merged once more. So are all after a recovery or restore. Their expired jobs then return for a while.
