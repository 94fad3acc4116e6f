# A job that waited for a driver hid the verdicts that it had shown

Found by a tester that is a model.

- **How it showed:** for some seconds after a change of leader, a job was `queued` without `verdicts` in its progress.
- **Cause:** the leader gave a progress only for a job with a driver, though it had recalled the verdicts.
- **Fix:** a queued job's progress has them.
- **Test:** `ShownVerdictsTest.aNewLeaderShowsTheVerdictsBeforeAnyDriverHasToldItOfThem` now looks at every answer, and not at the best.
