# `--only` failed a sound model with `vacuous_property`

Case `gates-only-invents-vacuous-finding`. Found by the tester `gates`, a model.

- **Showed:** `--only Dry` exited 1, since the trigger comes only in `Wet`.
- **Cause:** The warning saw only the selected copies of a local property.
- **Fix:** If a property is not selected in all its configurations, its vacuity is not judged, and `left_out` lists `vacuous_property PROPERTY`.
  Keeping the other copies as claims that always hold would judge it, but they would leak into the other warnings, the progress and the reports.
- **Test:** `OpenAnswersTest.aCheckOfSomeModesLeavesOutWhetherTheirPropertiesAreVacuous`.
- **Cost:** To see that warning with `--only`, name the property or its instance instead of a mode.
