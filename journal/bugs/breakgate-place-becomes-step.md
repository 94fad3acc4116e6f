# A name turns from a place into a transition

- **Case:** `breakgate-place-becomes-step`.
- **Found by:** A tester, which is a model, who read the redesign of the comparison.
- **Showed:** A response of 12 units passed `within 3`, once an earlier transition had the name of the place.
- **Cause:** Places and transitions were both compared by their paths alone.
- **Fix:** The digest of a top-level or module property says which sides are steps.
- **Test:** `ObligationsTest.aNameInATopLevelPropertyKeepsItsKindAndItsDefinition`.
- **Cost:** None.
