# A moved `no_invariant_dropped` is called known

- **Case:** `gate-moved-drop-called-known`.
- **Found by:** A tester, which is a model.
- **Showed:** Mending the finding in one mode and causing it in another gave "nothing new".
- **Cause:** `SameModel` ignored the findings that only the text shows.
- **Fix:** It takes `ParsedModel` apart by a record pattern, and has dropped invariants, open inputs, unkept instances, waivers and gaps.
- **Test:** `ObligationsTest.aFindingOfTheTextThatMovesIsNew`.
- **Cost:** None.
