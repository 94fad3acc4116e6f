# An earlier command was refused a finding that it had shown before

Case `gate-old-command-loses-finding`. Found by a tester that is a model. It came with the fix in `bugs/released-passes.md`.

- **How it showed:** After the upgrade, 22f48e5's `result` exited 3 for a stored violation of a model with `deny zero_time_cycle`.
- **Cause:** `EarlierCommands` refused every result with something undecided, also one that the command could not have called ok.
- **Fix:** A result with a deadlock that is not planned, or a violated invariant, is served. With `--against` it needs a new finding, since `--new-only` would pass a known one.
- **Test:** `MisreadJobsTest.anEarlierCommandGetsAFindingBesideWhatIsUndecidedUnlessItMayBePlannedOrKnown`.
- **Left:** Beside a failed property alone, something undecided is still refused, since the first release passes over properties.

A model rechecked that by reading: it is still so. The changelog says it, and the command is told to upgrade, so it has no line in the README.
