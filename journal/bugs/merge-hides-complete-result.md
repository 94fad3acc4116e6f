# A merge kept a cancellation in front of a complete result

Known to the project, and listed again by a reviewer, which is a model.

**How it showed.** A job that had ended in two copies showed the catalog's ending, whatever it was.

**Cause.** The first ending always stayed.

**Fix.** A complete result of the same or a later submission displaces a cancelled or failed one, which stays as another ending. `result` names the other endings of a job without a verdict.

**Test.** `LeftoverImporterTest.aCompleteResultTakesThePlaceOfACancellationIfItWasConfirmed`.

**Cost.** `result` makes one more request for each job without a verdict.

**Wrong guess.** Preferring every complete result breaks a promise under ordinary faults: a deposed leader's log may hold one that nobody saw, beside a cancellation that was shown.
So only an ending up to the copy's mark of committed writes displaces another.

**No fix.** If two clients were shown two results, one id can show only one (`aResultThatTheLeftoverShowedDoesNotChange`).
