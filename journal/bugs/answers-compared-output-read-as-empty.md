# A compared output counted as 0

Case `answers-compared-output-read-as-empty`. Found by a tester, which is a model.

- **How it showed:** `AG (s.alarm <= 0)` held, with `s.alarm` a place in one mode and a raised output in another.
- **Cause:** The resolver asked only whether *some* configuration had the place.
- **Fix:** One look-up, `ConfigurationNames`, gives each configuration's kind. A use that does not fit one of them is refused. A path in double quotes had the same fault, and takes the same look-up.
- **Test:** `PropertyNamesTest.aNameThatDoesNotFitInOneConfigurationIsRefused`. `aPlaceAndAConditionOutputAreBothStates`.
- **Cost:** Such models exit 2, and need a renaming.
