# A time lock that a count had found was dropped at a limit

Found by a tester that is a model, who tried to break [the one table of answers](../one-table-of-answers.md).

- **How it showed:** a small mode with a time lock was counted, and a large one met `--max-states`. The time lock stayed undecided, and with `allow time_lock_undecided` the check exited 0.
- **Cause:** a count that gives up collected deadlocks and violations, but not time locks. 0.7.0 did the same, and exited 3 only for another reason.
- **Fix:** it collects those too. The tester also read that a denied `zero_time_cycle` could pass once its run had lost its moves, since the warning needed the transitions to be seen firing. That was true, and such a failure now gives the warning by itself.
- **Test:** `DecidedResultTest.aTimeLockOfACountedConfigurationFailsThoughAnotherMeetsTheLimit` and `aDeniedCycleFailsThoughItsRunHasLostItsMoves`.
