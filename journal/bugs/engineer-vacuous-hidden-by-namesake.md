# A namesake hid a vacuous property

Case `engineer-vacuous-hidden-by-namesake`. Found by a tester, which is a model.

- **How it showed:** `deny vacuous_property` passed if another mode had a different property of the same name.
- **Cause:** The warning went by name alone.
- **Fix:** It goes by name and `Property.family`. Where there are namesakes, its subjects name their configurations.
- **Test:** `PropertyNamesTest.namesakesAreVacuousEachOnItsOwn`.
- **Cost:** Adding a namesake renames such a finding, so a comparison calls it new.
