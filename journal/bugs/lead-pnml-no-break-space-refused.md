# A no-break space inside a PNML node was refused

A lead from the tester `strain`, which is a model.

- **It showed:** "Has text outside its labels" for a net that 22f48e5 read.
- **Cause:** `isBlank` does not count no-break spaces.
- **Fix:** No-break and zero-width spaces are white space between labels, and around values and settings.
- **Test:** A new row of `PnmlTest.nets`.
- **Cost:** None.
