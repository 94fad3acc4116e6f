# A jammed module stays live by a new lamp

- **Found by:** A tester, which is a model, as a lead without a case.
- **Showed:** A module under `live` jammed and gained a blinking lamp, and passed.
- **Cause:** `live` was compared as text, though it means all transitions of the instance.
- **Fix:** `LiveSteps` accepts further transitions only if they cannot go on firing without the old ones. A second tester then gave another mode a lamp with the name of the instance. So for a top-level `live`, each configuration is compared with the old ones.
- **Test:** `ObligationsTest.aLiveInstanceMayGainTransitionsThatCannotGoOnAlone` and `anotherModeMayGainALiveInstanceButNoLampOfItsName`.
- **Cost:** A harmless new loop in such an instance is unsure.
