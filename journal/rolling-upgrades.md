# Two builds in one cluster

## The problem

The leader refused a node of any other build, even for one changed line of the log. In an upgrade in mid-night the working nodes fell from six to one, and no build could be tried on a few nodes.

## What two builds must share

| What | Rule | Why |
|---|---|---|
| Links | Their version, as before | |
| Messages, tasks and answers | `Protocols.VERSION` | It includes `JudgingRules`, since the leader stores its own rules with a result that any node has computed. A release that mends a wrong pass thus needs a full stop. |
| The nodes of one search | The build | How states are packed and placed follows from the code. |
| A checkpoint | Its format's version, and the engines' number in `JudgingRules` | See below. |

At first a checkpoint also carried a digest of the classes under `states`, so as not to rely on somebody's memory. That was too much and too little. Some 30 commits since 0.6.0 have touched that package.
But a release that mended a missed step elsewhere would have resumed a search that lacked its states. Now the rules of judging count, and `SavedCheckpointsTest` resumes stored samples
of five ways to hold states to the right answer. A change that those small models do not show still relies on memory.

## Placing groups

| Option | Verdict |
|---|---|
| Only the larger build gets searches | Not built. Half of the cores would idle in the middle of an upgrade, and a trial node would try little. |
| **A group keeps the build of its first node** | Built. A search that would have twice its cores on the other build is suspended, and resumes there. Without that, one that began on the only new node stayed on one core. |

A run with `--spread`, or one that has lacked memory, keeps to the build with the most memory. Otherwise it would wait for a group that cannot be had. It may go to disk sooner during an upgrade.
Every simulated test now asserts that no group has two builds.

## Measured

Six nodes as real processes on a busy machine, one run each. The second build was the same jar with one more file.

- 61 revisions and a search of 4.1e9 states ran while each node in turn got `TERM` and came back on the second build. All six nodes were in session after each step, no job failed, and the slowest submission took 0.3 s.
  All 62 results equalled those of a calm run. The long search shrank from five nodes to three and ended on the old build.
- Three nodes were killed in that search, and started on the second build. It resumed with 201 of its 205 million states, and had the same count.
