# A trace was left out although it would fit

Case `KN8`. Found by a model that read the project's records.

- **How it showed:** A trace of 230,010 steps was missing if the route to its entry had given way too.
- **Cause:** Paths that gave way were asked for once, before it was known which entries have whole routes.
- **Fix:** `CrowdedPaths` asks again whenever the path to an exit has come. Each exit is sought once from each set of entries, so the rounds end.
- **Test:** `LongTracesTest.anExitIsSoughtFromAnEntryWhoseOwnRouteGaveWay`.
- **Cost:** Only where paths gave way: a further task for each such group.
- **What failed, or is left:** A job that fails or stops, and a query, still ask for no path again.
