# A shared search had the first job's time between checkpoints

Case `clients-others-option-stops-checkpoints`, found by a tester that is a model.

- **How it showed:** A job that asked for one each second had none after 20 s, and started from nothing.
- **Cause:** A run has the options of the job that asked first.
- **Fix:** The leader tells a search the shortest time that any of its present jobs asks for, whenever that changes. The search need not restart for it.
- **Test:** `SavedWorkTest.aSharedSearchSavesAsOftenAsAnyOfItsJobsAsks`, in both orders and with a change of leader.

**A second cause,** which the case showed in about half of its later runs. A new leader took the first job's interval, here 100,000 s, for the work that the search had done. So the composition got its share of that, and the search waited.
It now counts at most the default interval. The test is `SavedWorkTest.aLongIntervalDoesNotPassForWorkAfterAPowerCut`.
