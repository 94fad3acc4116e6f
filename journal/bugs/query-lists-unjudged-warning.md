# A query's job listed a denied warning as holding

A lead of a tester, which is a model. It has no case.

- **How it showed:** The job of a query listed `vacuous_property` as holding, though the model's check fails it. `absent_place` did the same.
- **Cause:** Both warnings are about the model's own properties, which a query replaces.
- **Fix:** A query's job lists neither.
- **Test:** `RequirementWarningsTest.aQueryGivesNoVerdictOnTheWarningsOfThePropertiesThatItReplaces`
- **Cost:** None. Results that are already in a catalog stay as they are; none of them counts as a pass.
