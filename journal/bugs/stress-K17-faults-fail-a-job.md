# Faults alone failed a job (KN2, `stress-K17 kills`)

- **Found by** a tester (a model) of an earlier release. It was a known issue.
- **Showed as** a job that was `failed` after 30 kills of its workers, or 60 broken links, with no checkpoint between.
- **Cause.** Losses without a known cause counted like breakdowns, and broken links like broken files.
- **Fix.** Only nodes that said that they broke down, or whose heap was full, count towards giving up. After 30 other losses the pause grows
  by a minute each time, to 30 minutes. An interruption now says whether a file caused it. Only those count: a task can do without links, but not without its files.
- **Tests.** In `CrashingNodesTest`: `aTaskOutlastsAnyNumberOfCrashesWithoutProgress` and `aTaskOutlastsAnyNumberOfBrokenAttemptsWithoutProgress` were expected failures.
  Two new ones hold the other side. `aTaskThatEndsEveryNodeThatReturnsIsGivenUp` demanded the bug, since it only restarted nodes. They now break down, and its assertions are the same.
  `LackOfMemoryTest` demanded that a spread task which fits no single node ends while its links are broken. It must now wait, and end once it has had its nodes.
- **Cost.** Two messages have one more field. Work that ends its nodes without a sign cannot be told from faults, so only a time limit or a cancellation ends it.
