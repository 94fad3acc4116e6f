# A cluster and a local check named different configurations for `fair_path_exists`

Case `KU1`. Found by the audit.

- **How it showed:** Twelve replies of an audit differed from the local check, and the audit's rule was then relaxed.
- **Cause:** The configuration was that in which one of several valid traces ended.
- **Fix:** Each failing configuration has its own verdict, and they are listed in the model's order. `AnswerRules` compares the field again, as before fe815861. So does the oracle.
- **Test:** `FairPathsTest.itFailsInEachConfigurationThatHasAStateWithoutAPath`. The audit's seed 505 was not rerun.
- **Cost:** As for `engineer-fair-path-hides-other-modes`.
