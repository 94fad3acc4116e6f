# A merge ended a new job with the ending of an expired one

Case `ops-expired-ending-cuts-new-job`. Found by a tester, which is a model.

**How it showed.** A running job became `cancelled`, and was 404 ten seconds later.

**Cause.** An id names a check, and the ledger took it for one submission.

**Fix.** The time of submission tells two apart. An open job takes only its own submission's ending, and keeps any other beside it. The other way round, a later submission that is open
in the leftover takes the place of a cancelled or failed one, and runs.

**Test.** `LeftoverImporterTest`, and the seeded `MergeHistoryTest`. `anOpenJobTakesTheLeftoversEndingEvenACancellation` made two submissions, and so demanded the bug. It now shares one.

**Cost.** A job that a client submitted again after a restore runs again, though the later disk has a result.

**Limit.** Which submission is the later goes by the leaders' dates.

**A further cost.** A mere repeat reopens a job too: see [that case](breakcat-merge-reopens-final-result.md).
