# A value of two enumerations got the other one's position as a size

Case `readers-value-of-two-enumerations`. Found by a tester that is a model.

- **How it showed:** `drive[Full]` was checked with the time of `lamp[Full]`.
- **Cause:** A variant of a module was named, and so shared, by the value's name alone.
- **Fix:** The name has the position too where the value's name does not tell it, also where a mode has moved it.
- **Test:** `ConstantsOfModesTest.aValueKeepsThePositionOfItsOwnEnumerationAsASize`.
