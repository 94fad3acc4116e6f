# A trace was left out although it would fit

Case `KN8`. Found by a model that read the project's records.

- **How it showed:** A trace of 230,010 steps was missing if the route to its entry had given way too.
- **Cause:** Paths that gave way were asked for once, before it was known which entries have whole routes.
- **Fix:** `CrowdedPaths` asks again whenever the path to an exit has come. Each exit is sought once from each set of entries, so the rounds end. Once all claims are judged, it asks for the routes to their traces too. Queries and failing properties had never done so.
- **Test:** `LongTracesTest.anExitIsSoughtFromAnEntryWhoseOwnRouteGaveWay`, `CrowdedPathsTest`.
- **Cost:** Only where paths gave way: a further task for each such group.
- **Later:** See `stopped-job-lacks-route.md` and `left-out-trace-names-initial-configuration.md` for what this left.
