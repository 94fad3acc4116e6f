# Four small faults of `query` and the API

`front-small-faults`. Found by the tester `front`, which is a model. A decomposed PNML id could not be queried, `HEAD` was always 200, a malformed parameter name was dropped, and a malformed path got HTML.

- **Cause:** Only the query was put in NFC. Javalin answers `HEAD` without running the route. Jetty has an error page of its own. For the parameter, see `bugs/lead-charset-drops-filters.md`.
- **Fix:** Names are looked up in NFC, and one that is then ambiguous is refused. `HEAD` runs the route. Jetty's errors are JSON.
- **Test:** `PnmlQuestionsTest.aQueryNamesAPlaceHoweverItsAccentsAreEncodedUnlessThatIsAmbiguous`, `RepliesTest.headHasTheStatusOfGet`, `RawRequestTest.aMalformedPathGetsItsCauseAsJson`.
- **Cost:** None.
