# A rare fault let a response hold in a loop of urgent switches

Case `breakgate-rare-anytime-hides-idle-switching`. Found by a tester, which is a model.

- **How it showed:** A `leads to` whose response cannot come held, and so did `fair_path_exists`.
- **Cause:** No path was sought if all `rare` transitions are `anytime`, since a path can then end at rest. In a loop of urgent switches it cannot.
- **Fix:** The path is sought if the model has a `leads to`, a `rare` line and a cycle of urgent switches.
- **Test:** `FairPathsTest.aRareFaultIsNoWayOutOfALoopOfUrgentSwitches`.
- **Cost:** Such models make that search, which can join their tasks.
- **What was guessed wrongly:** That the shortcut's proof held for the stricter kind of path too. Over 5,000 seeds of the oracle did not draw the case.
