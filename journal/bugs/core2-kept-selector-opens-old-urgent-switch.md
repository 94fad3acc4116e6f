# An edit behind `keep` opens an old urgent switch, which hides a new jam

Case `core2-kept-selector-opens-old-urgent-switch`. Found by a tester, which is a model.

- **How it shows:** A selector is set in one mode and kept into the next, where an urgent switch reads it. The revision edits the key that sets it, and adds a jam. The switch now takes the press to a mode without its invariant, and `--new-only` exits 0.
- **Cause:** What a guard reads was followed only within the switch's source.
- **Elsewhere:** It also showed by an edit of an earlier switch, for a wait that is carried to a switch that ends it, and for top-level properties with `in`.
- **Fix:** All these rules use [one graph of influences](../influences.md), across configurations.
- **Test:** `HiddenFaultsTest.noEditFarFromAFaultHidesIt`, which found all of these without the fix.
- **Cost:** On the generated plant with modes, 77 of 100 revisions are unsure, up from 66.
