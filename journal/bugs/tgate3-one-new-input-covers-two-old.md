# A wide new input covered for a narrowed one

Found by a tester that is a model, in the mended gate. A model fixed it.

- **How it showed:** K and J (0..3) became M (0..2) and X (0..3). The gate passed a division by zero at M = 3.
- **Cause:** An input that was gone needed only one new input with all its values.
- **Fix:** Each new input must have them, since any may be its heir.
- **Test:** `ControllersAloneTest.aWideNewInputDoesNotCoverANarrowedOne`.
- **Cost:** An edit that also renames several inputs of different ranges needs `--accept`.
