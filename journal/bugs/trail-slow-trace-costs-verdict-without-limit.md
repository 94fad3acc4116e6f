# A slow trace costs a known verdict when there is no time limit

Case `trail-slow-trace-costs-verdict-without-limit`. Found by the tester `trail`, which is a model. 22f48e5 has it too.

**How it showed.** A composition had counts and verdicts within a second. It was ended in its tracing, the search beside it ran out of memory or states, and the job failed or left the property undecided.

**Cause.** Only a job that gave up read an interim answer.

**Fix.** `TaskRun.answerDespite` gives the interim answer of a task that has met a limit, and none after a cancel or a defect. The planner takes it if it is from a composition or a kept graph, and stores neither it nor a graph.
A search fails after its count so that it is tried with more room, so its answer is taken only by the job, once no attempt is left. The same holds for further tasks, and for a task that a cluster gives up:
`DrivenJob` keeps what such a task has shown. The planner drops the interim answer of a composition or a kept graph that turns out to have a defect.

A lead of the same tester held too: a kept graph traced new properties before it showed its answer. It now judges them first without paths, and again if one needs a trace.

**Tests.** `InterimAnswersTest`: `aCompositionThatIsEndedInItsTracingAnswersWithItsNearPathsAndIsNotStored`, `theCountsAndFindingsStandWithoutTheirPaths`, `aDefectLeavesNoVerdict`.
`GraphReuseTest.theVerdictsOfNewClaimsAreShownBeforeTheirPathsAreSought`. No test has `DrivenJob`'s part.

**Cost.** New properties that fail are judged twice on a kept graph. No format changes.

**Left.**
- The search for a composed trace has no limit of its own, so the answer waits until the search beside it meets one (`TracingMemoryTest.aCompositionDoesNotWaitLongForATraceThatIsTooLongToGive`, expected to fail).
- A task that a cluster gives up has its verdicts only if the job's present driver had heard of them. A driver is not told when the planner drops an interim answer.
