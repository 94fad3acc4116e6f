# A denied warning passed, though it was not judged

Cases `proofs-time-limit-passes-denied-vacuous`, `proofs-vacuous-called-contradiction`, `proofs-open-mode-hides-denied-warning` and `proofs-open-trigger-hides-denied-vacuous`. Found by the tester `proofs`, a model.

- **Showed:** `deny vacuous_property` held, with exit code 0, for a vacuous property. A right proof of its vacuity was called an internal error.
- **Cause:** A count listed the kind as holding while a property was undecided. Without a count, the doubt was noted only in the mode that was open, and vanished if that mode allowed the warning.
- **Fix:** `Triggers` reads vacuity from the board for both kinds of result, and a doubt counts in every mode that has the property. While a mode may or may not be entered, a warning is
  given only if the model has it either way. Any other is a doubt in all modes. That also covers `never_fires` and `absent_place`.
- **Test:** `OpenAnswersTest`, `CutOffSourcesTest`.
- **Cost:** A complete result may have `unjudged_warnings`. A model that denies the kind and has an undecided property lists both as undecided.
