# Another `initial` hides a fault

- **Case:** `gate-other-start-hides-a-fault`.
- **Found by:** The design review, made by a model.
- **Showed:** A broken `EX` passed once the model started in another configuration.
- **Cause:** The start was no obligation.
- **Fix:** It is one.
- **Test:** `HiddenFaultsTest` and `ObligationsTest.aSettingMustStay`.
- **Cost:** Each change of `initial` is unsure.
