# A witness of an older disk logged ten lines a second

A lead without a case, from a tester that is a model.

- **Showed:** While the only member could not take its testimony, a node repeated its warning at every step.
- **Cause:** Both sides logged before the attempt, which is repeated until it succeeds.
- **Fix:** The witness logs once the member has taken its word, and the member only while it leads.
- **Test:** `OlderDiskWatchTest.aTestimonyThatIsRefusedForAWhileIsLoggedOnce`.
- **Cost:** None.
