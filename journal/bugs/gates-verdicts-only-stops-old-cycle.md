# `--verdicts-only` stopped a harmless edit beside an old cycle

Found by a tester that is a model.

- **How it showed:** It was "undecided" whether a transition can newly repeat, with no limit met.
- **Cause:** The question is the shortest time of a property that mostly fails, and a failure without a count has no times.
- **Fix:** What stays open is asked again with a count.
- **Test:** `DecidedResultsTest.aShortestTimeThatTheVerdictsLackIsCounted`.
- **Cost:** Without a time limit that count gets 60 s, so that a line which cannot be counted is unsure as before, a minute later.
