# One slow reader kept all timelines out, and large results arrived uncounted

Case `KS8`. Found by a model that read the code and the journal.

- **How it showed:** Only by reading, and now by the test: a second timeline got 503.
- **Cause:** A timeline held all of its room until it was sent. A result was charged only once it had come from the leader.
- **Fix:** A timeline keeps only what it is estimated to hold, and one that stalls must make way. The leader holds back a result of over 128 KiB until the member asks again in one of four turns.
- **Test:** `SlowClientsTest.aTimelineThatNobodyReadsKeepsNoOtherOut`, `RemoteJobServiceTest`.
- **Cost:** The leader reads a large result twice.
