# Renumbering is reported as a growth

- **Case:** `gate-renumbering-reported-as-grown`.
- **Found by:** A tester, which is a model.
- **Showed:** Renaming `s1, s2` to `s0, s1` gave a grown `s1.quick`.
- **Cause:** Values were matched by name even in the same model.
- **Fix:** The same model has the same values, so none has grown.
- **Test:** `ObligationsTest.renumberedStationsMayChangePlacesButNotTheirFaults`.
- **Cost:** None.
