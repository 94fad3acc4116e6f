# A condition was ignored beside an event of its name

Case `engineer-condition-ignored-beside-event`. Found by a tester, which is a model.

- **How it showed:** `s.alarm leads to s.stopped` held, though the condition `s.alarm` of one mode was never answered.
- **Cause:** A side was a step if any configuration had such a step, and the others counted as lacking it.
- **Fix:** A name that is a step in one configuration and a state in another is refused, on either side, in formulas and in queries.
- **Test:** `PropertyNamesTest.aNameThatDoesNotFitInOneConfigurationIsRefused`.
- **Cost:** The manual's rule that a place of any configuration comes first is gone, since it hid steps in the same way.
