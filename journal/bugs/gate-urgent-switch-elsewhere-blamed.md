# An urgent switch elsewhere changes a line

- **Case:** `gate-urgent-switch-elsewhere-blamed`.
- **Found by:** A tester, which is a model.
- **Showed:** Making an unrelated switch urgent put two known findings in `line_changed`.
- **Cause:** A local `live` has another shape once any configuration with it has an urgent switch.
- **Fix:** `NamelessForm` keeps only its transitions, since it has the switches of the line anyway. The keys of tasks were left as they are.
- **Test:** `ObligationsTest.anUrgentSwitchElsewhereChangesNoLine`.
- **Cost:** None.
