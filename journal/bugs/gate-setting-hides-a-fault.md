# Another `timing` or `firing` hides a fault

- **Case:** `gate-setting-hides-a-fault`.
- **Found by:** A tester, which is a model.
- **Showed:** A window that broke `within 5` passed beside a new `timing earliest`.
- **Cause:** Settings were no obligations.
- **Fix:** They are, in both directions: more paths can hide a fault of `EF` or `live`.
- **Test:** `HiddenFaultsTest`.
- **Cost:** Each change of a setting is unsure.
