# An output in quotes may be redefined

- **Case:** `breakgate-quoted-output-redefined`.
- **Found by:** A tester, which is a model, who read the redesign of the comparison.
- **Showed:** `"press.ok"` was widened under a top-level property, and passed.
- **Cause:** A quoted path was looked up as one name.
- **Fix:** It is split as the resolver splits it.
- **Test:** `ObligationsTest.aNameInATopLevelPropertyKeepsItsKindAndItsDefinition`.
- **Cost:** None.
