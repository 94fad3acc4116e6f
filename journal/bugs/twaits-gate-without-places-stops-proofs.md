# A gate without places stopped all proofs

Found by a tester that is a model, minutes after the change that caused it. No release had it.

- **How it showed:** The proofs ended with an internal error on a line whose cells each had one module with places and one without.
- **Cause:** Such a model counts as flat, and its instances are grouped by their loops. But its cells had been split into stands, which that grouping did not know.
- **Fix:** Only a station with several modules that have places can have a stand.
- **Test:** `ChainedBoundsTest.aGateWithoutPlacesMakesNoStandOfItsCell`.
