# Mended passes of the gate stayed passes in a catalog

Found by a model.

- **How it showed:** A comparison that 6e52bd64 or 6f0eb7c1 had stored was still shown as a pass.
- **Cause:** `JudgingRules` was raised once between two releases, and the gate was mended again afterwards.
- **Fix:** The comparison's number is now 5. The other numbers stay.
- **Test:** `ReleasedPassesTest.aComparisonByABuildBetweenTwoReleasesIsNoPass`, seen to fail without the fix.
- **Cost:** Those comparisons must be submitted again.
