# The simulator took `after` for a transition

Case `public8-simulate-misnames-spaced-time`. Found by a tester that is a model.

- **How it showed:** `fire oven.heat after 100 ms` was refused with "has no transition 'after'".
- **Cause:** The line was cut into words first, and `after` counted only before the last one.
- **Fix:** The wait is the rest of the line, and is named as a wrong time.
- **Test:** `SimulateCommandTest.namesAWaitWithABlankOrACommaAsAWrongTime`.
