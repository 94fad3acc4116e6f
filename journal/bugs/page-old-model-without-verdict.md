# Deleted checks were "nothing new" if the old model had no verdict

Case `page-old-model-without-verdict`, found by the tester `page`, which is a model.

- **It showed:** A green ok on the page and in the first line.
- **Cause:** `weakened` was worked out only from two complete results.
- **Fix:** It needs only the two texts: a model without a verdict is taken to enter any of its configurations. An old model that is invalid, which only the API accepts, makes the comparison unsure.
- **Test:** `ComparisonTest.lostChecksAreListedWithoutAVerdictOfEitherModel`, `WebPageTest.aRevisionThatDropsItsChecks...`, `nothingIsClaimedAboutAnOldModelThatIsInvalid`.
- **Cost:** Both models are parsed once more for a stopped or failed result too.
