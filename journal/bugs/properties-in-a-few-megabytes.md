# Properties in 2 to 6 MB were not known to end

A known issue, found by a reviewer of tests, which is a model.

**How it showed.** `LocalExplorerTest` skipped that range, after a run had not ended in six minutes.

**Cause.** It is slow, not stuck. Six runs of that test's task, 334,385 states and twelve claims, were watched for 150 s on a busy machine. Three gave all verdicts in 45 to 95 s, and one said "out of memory" after 40 s.
One had all verdicts after 60 s and then sought traces, with a new start in finer slices. One, in 2.5 MB on three threads, had six verdicts.

**Fix.** None of its own. Traces now have an allowance, and cheap claims come first.

**Test.** `LocalExplorerTest.aFewMegabytesAreEnoughToJudgeOnDisk` has one limit in the range. It also passes without these changes.

**Left.** The last two runs were not watched to their end. The sweep still skips the range.

**Counted later.** On one thread, the search wrote about 12,000 files in 5,000 KiB and 18,000 in 4,096 KiB. In 2,500 KiB it started again twice, and had not ended after 600,000 files and 13 minutes on a busy machine.
On three threads it said "out of memory" there after 180,000. So it is not known to end.
It has no test that is expected to fail. One sampled the numbers of the files on disk, but passed in one of two runs of the whole suite, for an unknown reason, and was withdrawn. A repeatable one belongs in the simulation.
