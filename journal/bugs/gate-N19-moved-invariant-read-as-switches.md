# A moved invariant was read as an edit of the switches (N19)

Known before, from a model that reviewed the gate.

- **How it showed:** Two modes with equal contents were renamed while an invariant moved between them, and the names followed the invariant.
- **Cause:** Names were paired by their declarations alone.
- **Fix:** A pair is dropped if a switch or `initial` has the partner of another mode in its place. The old modes then count as gone.
- **Test:** `RenamesBesideEditsTest.anInvariantThatMovesBetweenTwoRenamedModesIsNoEditOfTheSwitches`.
