# Failures were called undecided once their traces passed 250,000 steps

Case `strain-long-failures-called-undecided`. Found by the tester `strain`, a model.

- **Showed:** 26 of 60 violated invariants were undecided, after a minute of counting in vain.
- **Cause:** `Decisions.of` dropped the whole ruling to save its moves.
- **Fix:** A failure may travel without its trace, and keeps the configuration in which it ends. Findings get the room before planned ends and warnings.
- **Test:** `BoardTest.aFailureWhoseTraceIsTooLongToSendKeepsItsVerdict`.
- **Cost:** Only the board that sends such a failure has replayed it. The limit on traces stays (`LongTracesTest.aFindingHasItsTraceHoweverLong`): lifting it takes a result that is streamed, and was not tried.
