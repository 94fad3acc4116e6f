# In a rolling upgrade, the proofs were given to a build that could not read their model

Found by a tester that is a model, with a made-up next build whose record `Rules` had one more component.

- **How it showed:** About half of the `--verdicts-only` checks of the factory ended with 1,200 verdicts undecided, and no error.
- **Cause:** The driver writes the whole model by reflection, and the scheduler put that task on a node of any build.
- **Fix:** The task goes to the build of a driver that waits for it, if a node has that. Otherwise the other build refuses the bytes, and the result says so. `FormatVersionsTest` also fails if such a record changes while the protocol's version stays.
- **Test:** `RollingUpgradeTest.aModelIsDecidedByTheBuildThatHasReadIt`.
- **Cost:** During an upgrade, proofs use only the nodes of their driver's build.
