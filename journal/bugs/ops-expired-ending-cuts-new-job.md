# A merge ended a new job with the ending of an expired one

Case `ops-expired-ending-cuts-new-job`. Found by a tester, which is a model.

**How it showed.** A running job became `cancelled`, and was 404 ten seconds later.

**Cause.** An id names a check, and the ledger took it for one submission.

**Fix.** The time of submission tells two apart. An open job takes only its own submission's ending, and keeps any other beside it. The other way round, a later submission that is open
in the leftover takes the place of a cancelled or failed one, and runs.

**Test.** `LeftoverImporterTest`, and the seeded `MergeHistoryTest`. `anOpenJobTakesTheLeftoversEndingEvenACancellation` made two submissions, and so demanded the bug. It now shares one.

**Cost.** A job that a client submitted again after a restore runs again, though the later disk has a result.

**Limit.** Which submission is the later goes by the leaders' dates.

**Two promises conflict.** A tester, which is a model, showed that a job which the catalog had shown as cancelled then runs again (`breakcat-merge-reopens-final-result`). The two submissions have one id,
so either the earlier's final result changes, or the later is ended by a cancellation that nobody gave it. The second loses a verdict, so the first was kept. The cancellation stays among the other endings.
