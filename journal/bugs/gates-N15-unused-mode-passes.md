# A mode that no configuration has went unnoticed

Case `gates-N15-unused-mode-passes`. Found by a tester that is a model.

- **How it showed:** With `[Recipe]` forgotten, the model passed without a word, and no recipe was checked.
- **Cause:** Only a switch that named the mode asked whether a configuration had it.
- **Fix:** The warning `no_effect`, for a mode and for a single value. It is no refusal, since a library may declare modes that a model does not use.
- **Test:** `SlipsTest`, `NoEffectWarningTest`.
- **Cost:** A new kind of warning in results.
