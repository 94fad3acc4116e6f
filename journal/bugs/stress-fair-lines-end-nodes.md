# Many `fair` lines ended a node

Case `stress-fair-lines-end-nodes`. Found by a tester, which is a model.

- **How it showed:** 30,000 lines and 250 properties filled the heap.
- **Cause:** Each claim was selected, written, stored and decoded with its own copy of the lines. Likewise, each of a local property's claims, one for each configuration, had its own copy of the formula for all configurations.
- **Fix:** Equal lines are one `Fairness`, which makes each selection from itself once. A task's bytes hold lines and local formulas once, as a `SharedPart` that claims name by SHA-256.
  So a claim's bytes are still the same whichever others stand beside it, which splitting tasks and storing verdicts rely on. The states in which any fair step can fire are one set.
  Local properties no longer pay for all lines each, which had refused 1,500 stations with one line and one property. The case has its verdict in 9 s on a loaded machine.
- **Test:** `SharedPartsTest`.
- **Cost:** The bytes of tasks with claims change, so stored verdicts are recomputed. To judge a property that needs fairness still looks at each line.
- **What failed, or was guessed wrongly:** The first answer was a new limit of 2,000,000 on lines times properties. It refused valid models, and 300,000 copies still filled 256 MB. It is removed.
  Sharing was thought impossible because claims are keyed by their bytes; a digest keeps that.
