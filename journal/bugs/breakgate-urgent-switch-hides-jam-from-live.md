# An urgent switch hides a jam from `live`

- **Case:** `breakgate-urgent-switch-hides-jam-from-live`.
- **Found by:** A tester, which is a model, who read the redesign of the comparison.
- **Showed:** A jammed press was kept into a mode without the property, and passed. So did a wait, by way of a mode between.
- **Cause:** `live` asks nothing where an urgent switch is open, which no obligation recorded. The rule for waits looked one switch ahead.
- **Fix:** `Escapes` follows urgent switches that keep what is watched, for both kinds of property.
- **Test:** `ObligationsTest.aJamMayNotBeHandedToAModeWithoutItsLive`.
- **Cost:** A new emergency stop that keeps a station and drops its `live` is unsure.
