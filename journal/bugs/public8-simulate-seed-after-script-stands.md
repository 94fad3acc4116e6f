# `simulate --script --seed` did not walk

Case `public8-simulate-seed-after-script-stands`. Found by a tester that is a model.

- **How it showed:** It stopped after the script and exited 0, against its help.
- **Cause:** A seed started a walk only without a script.
- **Fix:** It always does.
- **Test:** `SimulateCommandTest.aSeedWalksOnFromTheEndOfAScript`.
- **Cost:** A script with `walk` lines that gave `--seed` only to seed them now walks on.
