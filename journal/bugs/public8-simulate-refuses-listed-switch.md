# The simulator refused a switch by the name that it listed

Case `public8-simulate-refuses-listed-switch`. Found by a tester that is a model.

- **How it showed:** `switch cleared[Line[Bread],Line[Cake]]` was said not to be open.
- **Cause:** The pattern for a word ended a bracket at the first `]`.
- **Fix:** `Words` counts brackets. The name of the statement also takes its switch, if only one is open.
- **Test:** `SimulateCommandTest.takesEachSwitchByTheNameThatItLists`.
