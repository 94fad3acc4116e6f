# A wider range passed in a new instance or mode

Found by a tester that is a model, in the mended gate.

- **How it showed:** A range could widen together with the controller's first instance, or on a copy in a new mode that extends an old one.
- **Cause:** Only instances that both models had in the same configuration were compared.
- **Fix:** `ControllerSuccessions` also pairs an instance with that of the nearest old base, an unused controller with itself, and the controllers inside an unused module.
- **Test:** `ControllerRangesTest`.
- **Cost:** A wider range of an unused import needs `--accept`.
