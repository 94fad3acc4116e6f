# A time limit loses a trace of one step

Case `trail-one-step-trace-lost-at-limit`. Found by the tester `trail`, which is a model. A regression against 22f48e5, from the interim answers.

**How it showed.** Beside a property with a slow trace, an invariant that the first step violates had no trace at the limit. `--fail-fast` stopped at a deep deadlock without one.

**Cause.** A composition traced its claims before any goal. The job's brief search passed over a group with an interim answer. `--fail-fast` took the first finding, traced or not.

**Fix.** A composition does its short breadth-first search as soon as the verdicts are shown. A job that gives up also searches briefly where an answer lacks paths, and a `complete` result
takes those paths. It starts there only from entries whose routes have their moves: the first version started from all, and so gave a finding behind an untraced exit a path that was of no use.
`--fail-fast` prefers a finding that has its path.

**Tests.** `InterimAnswersTest`: `aBriefSearchGivesNearFindingsTheirPathsAtTheLimit`, `failFastStopsAtAFindingThatHasItsPath`, and the near path in `aCompositionThatIsEndedInItsTracing...`.
`theCountsAndFindingsStandWithoutTheirPaths` demanded that paths of 3 and 9 steps be missing at the limit. The first test above now demands them, with the same count. The old assertions stay, for a task that fails.

**Cost.** The brief search, within the second of grace, for a job that ends at its limit. No format changes.

**Left.** In a composition, a goal beyond both short searches still waits for the traces of properties.
