# A `rare` line moves unnoticed

- **Case:** `breakgate-moved-rare-line-passes`.
- **Found by:** A tester, which is a model, who read the redesign of the comparison.
- **Showed:** Moving it to another transition was nothing new, if no property heeded it yet.
- **Cause:** `SameModel` only counted the lines.
- **Fix:** It ties each to its transition.
- **Test:** `ObligationsTest.aRareLineThatMovesIsNewThoughNoPropertyHeedsIt`.
- **Cost:** None.
