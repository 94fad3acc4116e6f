# An undecided property blocked an export

Case `disk-undecided-property-blocks-export`. Found by a tester, which is a model.

- **How it showed:** A complete job with `--keep-graph` could not be exported, and the message blamed the disk.
- **Cause:** The graph was published only after all claims were judged, and the export explored again with all properties.
- **Fix:** The graph is published as soon as it is counted. An export's own exploration has no properties. See `journal/absent-or-unreachable.md`.
- **Test:** `WholeGraphsTest.aGraphIsPublishedBeforeItsPropertiesAreJudged` and `GraphLoaderTest.aModelIsExploredForItsGraphByAJobThatIsNoCheck`
- **Cost:** At its time limit, a job with `--keep-graph` waits up to 2 s for its graph.
