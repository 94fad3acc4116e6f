# A USINT that started at 300 was accepted

From the list of inputs that were silently accepted, and the case `public8-bare-number-taken-as-milliseconds`. Testers that are models found both.

- **How it showed:** The USINT started at 44, and `DT = 500` was checked as 500 ms.
- **Cause:** Any known value was fitted to the variable.
- **Fix:** An initial value or a parameter is typed like an assignment. A list must fit its array, and a number on an ANY pin needs a type.
- **Test:** `BlockValuesTest.anInitialValueThatDoesNotFitIsRefused`.
- **Cost:** Such files are refused, also where the value decides nothing.
