# Nested `EX` never ended

Case `review-nested-next-hangs-driver`. Found by a tester, which is a model.

- **How it showed:** Ten over 12 configurations ignored `--time-limit`.
- **Cause:** Each exit folded the operand again for its target. Folding also writes the left side of an until twice, which doubles with each level.
- **Fix:** `EntryTruths` remembers truths and folds, and polls. Past four such doublings the whole graph is asked.
- **Test:** `ExchangedClaimsTest.deepFormulasAreJudgedOverModesThatSwitchFreely`. A depth of 98 took 2 s, and 120 configurations 8 s.
- **Cost:** Formulas past those doublings make the model one task.
