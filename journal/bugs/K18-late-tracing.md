# K18: `LateTracing` retries can exceed the move limit

**Found** by a model that read the code; it had no case. The other half of K18, about rounds, has its own record.

**Shown.** Each try after a lack of memory began with the whole limit, so the paths together could pass it: 255,000 moves in the test. No user saw more than the limit,
since the job and the result limit them again. It cost memory, and room in the job's own limit.

**Fix.** All tries share one `FoundPaths`. **Test.** `LateTracingTest`. **Cost.** None.
