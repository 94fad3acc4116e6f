# A name without its tag was dropped from a formula

`front-formulas-names-dropped`. Found by the tester `front`, which is a model. A violated safety formula then held.

- **Cause:** `FormulaReader` looked only at children, allowed empty lists, and read through the filter for a net's cosmetic labels.
- **Fix:** Formulas are read whole. Bare text, attributes, operands of a leaf and empty lists are refused. So is a second document in the file, which was ignored too.
- **Test:** `PnmlQuestionsTest.noPartOfAFormulaIsIgnored`, `aSecondDocumentIsNotIgnored`.
- **Cost:** Such files are now invalid. All 378 sample nets and formula files read as before.
