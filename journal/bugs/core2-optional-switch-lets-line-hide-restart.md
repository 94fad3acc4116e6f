# An old `fair` or `rare` line hides a new endless restart

Case `core2-optional-switch-lets-line-hide-restart`. Found by a tester, which is a model.

- **How it shows:** An edit lets a switch that is not urgent abort a stroke again and again. An old line of the instance that it reads rules that path out, so a top-level `leads to` holds, and `--new-only` exits 0.
- **Cause:** Only urgent switches counted as a way from a line to a claim. And no line was looked at if the old model used none.
- **Elsewhere:** It also showed with `AF`, `A[p U q]` and `EG`.
- **Fix:** A line bears on each claim whose cone in [one graph of influences](../influences.md) it touches. That whole cone must be unchanged.
- **Test:** `HiddenFaultsTest.noEditFarFromAFaultHidesIt`, which found it without the fix. `HiddenByAssumptionsTest` has the unused module, a wait that carries over, and an edit in an earlier mode.
- **Cost:** More harmless edits are unsure where a line bears on a claim.
