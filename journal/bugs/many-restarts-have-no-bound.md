# Nine cells that restart one by one made a `leads to` slow

Case `many-restarts-have-no-bound`. It was a known issue, first shown by a model.

- **How it showed:** Without a bound on the rows of switches, a `leads to` takes a search for each of its steps.
- **Cause:** The bound was the number of all outcomes of such rows, which doubles with each cell.
- **Fix:** A row cannot regain what it has dropped, so each way to keep places loses something only once. Where the outcomes are too many to list, `IdleSwitches` counts those ways, times the configurations and the different declared tokens.
- **Test:** `IdleSwitchesTest.manyCellsThatRestartOneByOneHaveABound`.
- **Cost:** None known.
- **What failed, or is left:** Switches that move tokens between two places of one configuration still need the list.
