# An F_MOVE with a chosen type refused a bare number

A model found it as a tester, and another fixed it.

**How it showed.** `IN = 5` with the `DataType` INT was refused for lacking a type. 0.7.0 read it.

**Cause.** The chosen type was applied after the parameters had been read.

**Fix.** The pins are declared with that type, so no later step needs to know of it. As in 4diac, the attribute counts only on an `F_MOVE`.

**Tests.** `GenericPinsTest.aMoveWithAChosenTypeTakesABareNumber`.

**Cost.** None known.
