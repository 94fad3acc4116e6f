# A job that had borrowed another revision's search started from nothing

Case `sched-borrowed-search-not-resumed`, found by a tester that is a model.

- **How it showed:** `resumed_states` was 0 after a power cut, with a sound checkpoint on both holders.
- **Cause:** Checkpoints go by the run's name. The next driver asked for its own task, and only the lost leader had known the borrowed one.
- **Fix:** With a shared run's first checkpoint the catalog keeps its task (`CheckpointedTasks`). A job is referred first to a run whose checkpoints it has waited for. That also covers a driver that asks for fewer claims, since some were stored meanwhile.
- **Test:** `SavedWorkTest.aBorrowedSearchIsResumed`.
- **Cost:** One more write to the catalog, of the packed task, for each shared search that lasts over 5 s.
- **What failed:** That alone left the case showing. The search resumed, but then judged the cancelled job's property, and the borrower lost patience and counted from nothing. It now takes the run's answer so far if that lacks nothing (`AssembledRunTest.theStatesAreNotCountedAgainIfTheBorrowedRunHasShownAllThatIsAsked`).
