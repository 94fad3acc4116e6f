# A time limit during the search for a trace loses the count

Case `turns-time-limit-in-tracing-loses-count`. Found by the tester `turns`, which is a model. 22f48e5 has it only in a composition and for the traces of properties.

**How it showed.** 8,120,602 states were counted after 8 s. The limit passed in the search for the trace, and the job failed without counts.

**Cause.** Since the fix of `stress-K9` that search goes on from disk, and a task gave its outcome only after it.

**Fix.** A task shows an *interim* answer from when its counts and verdicts are known: from the search, the composition or a kept graph. On a cluster it travels with the
sightings. A job that gives up takes those answers, adds the paths of its own last search, and concludes if they cover the model. A request to stop tracing was the other design. It
would have needed a round trip past the limit, and a second run for the jobs that share the task. An interim answer changes nothing in the task, and never reaches the store.
`ClaimJudge` and both searches for time locks now give all verdicts before the first path, and a composition judges its claims before it seeks the paths to its goals.
A job that has given up its driver's seat is read again 5 s before its limit, so that it hears of those answers.

**Tests.** `InterimAnswersTest`, `SightingsTest`, and `TracingMemoryTest.aTraceThatTakesFarLongerThanItsVerdictDoesNotCostIt`. That one was expected to fail, and demanded that the
composition end by itself. It now demands the counts and both verdicts within the same work, in the interim outcome.

**Cost.** A failing property that is not the last of its task is judged twice, since holding its sets beside the next one's could cost a verdict. `Sightings` has one more field.

**Later.** Time locks that the structure does not rule out were still judged after the traces, and so were undecided at the limit. Both methods now judge them first, if a far trace is still
to be sought (`TracingMemoryTest.aSlowTraceDoesNotCostTheVerdictOnTimeLocks`, `InterimTest`). The last claim's sets are not held meanwhile, so it is judged twice if it fails, and so is a time lock that
is found. A limit that passes in a slow search for time locks now costs the far traces. A composition that lacks the memory for that search is made again in the old order. An exploration cannot go on after that,
so only an `EF` or `AG` then gets its trace, from the further task. A formula whose failure has no path gets its empty trace at once.

**Left.** A cluster's driver hears of a count up to about a second late.
