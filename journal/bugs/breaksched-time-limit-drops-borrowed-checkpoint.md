# A borrower that had begun its own run resumed only that

Case `breaksched-time-limit-drops-borrowed-checkpoint`, found by a tester that is a model, who tried to break the fix of `sched-borrowed-search-not-resumed`.

- **How it showed:** After a power cut, a job with a time limit went on from 0.25 of its 12 million states.
- **Cause:** A job whose own run had files was referred to no other.
- **Fix:** It is referred to a run that it has waited for whenever that has saved more than its own.
- **Test:** `SavedWorkTest.aBorrowedSearchIsResumedThoughTheBorrowerHasBegunItsOwn`, seen to fail before.
- **Left:** The two runs share the cores, even once the other job is cancelled.
