# `fair_path_exists` failed in one configuration only

Case `engineer-fair-path-hides-other-modes`. Found by a tester, which is a model.

- **How it showed:** A second mode without a fair path was shown as ok.
- **Cause:** It was one claim, named after the configuration in which its trace ended.
- **Fix:** If that claim fails, `FairPathSites` asks it of each entered configuration.
- **Test:** `FairPathsTest.itFailsInEachConfigurationThatHasAStateWithoutAPath`.
- **Cost:** A failing model is searched again. A sound one is not.
