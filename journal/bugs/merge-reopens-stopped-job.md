# A merge ran a `stopped` job again

Found by a tester that is a model. Its case is `operator7-merge-reopens-stopped-job`.

- **How it showed:** A job had stopped at a counterexample. A copy with another open submission of it was merged, and it ran again. A cancellation then hid the finding.
- **Cause:** Three places took only `complete` for an answer. So `stopped` and `invalid` also gave way to another copy's `complete`, even an earlier release's, which is shown as undecided.
- **Fix:** `Status.isAnswer` has all three. An answer never gives way, and takes the place of a cancellation or failure. Of several, one by today's rules comes first.
- **Tests:** `LeftoverImporterTest.everyAnswerStaysWhateverBecameOfTheOtherSubmission`, `everyAnswerTakesThePlaceOfACancellation` and `anAnswerDoesNotGiveWayToAResultThatWasMergedWhileItsJobRan`.
