# `--accept Night` also passed a gutted property

Found by a tester that is a model.

- **How it showed:** An output that a top-level property reads was redefined in `Day`, and only `Night` was reported.
- **Cause:** Only the first kind of loss of each property was kept, and that one lay in the mode that was gone, where it was not listed.
- **Fix:** Every loss is reported. The parts of a property are left out only if its own text is changed or gone, which is then reported under the same name.
- **Test:** `AcceptancesTest.aModeThatIsGoneCoversNoLossInAnother`.
