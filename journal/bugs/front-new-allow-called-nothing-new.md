# A new mode with its own `allow` line was "nothing new"

`front-new-allow-called-nothing-new`. Found by the tester `front`, which is a model. So was a spare mode that was put to use without its invariant.

- **Cause:** `Weakenings` compared only configurations that both models enter.
- **Fix:** Rules are compared in every configuration of the revision, and invariants in all that it enters.
- **Test:** `ComparisonTest.lessIsCheckedAlsoInAConfigurationThatTheOldModelDoesNotEnter`.
- **Cost:** More revisions are told as "CHECKS LESS".
- **Wrong guess:** I first told rules also where "nothing is checked any more" is told. An existing test showed that to be noise.
