# Sharing questions that are under way

## The problem

Verdicts are [stored one by one](properties-across-tasks.md), but a night's 300 revisions arrive at once, and nothing is stored yet. Runs were shared only by identical tasks.
So a revision that deleted a property or changed a bound was computed in full beside its parent. In one `modes.py` night, 38 of 300 revisions edit only a requirement.

## Options

| Option | Outcome |
|---|---|
| Name a run by its task without claims, so that all join the first | Not built. Ten children that each add a property would run one after another, and a failure would not say whose claims caused it. |
| Let the leader hold a child until its parent ends | Not built. The store is written behind the answer, so the child may find nothing. A child with a time limit would have no answer so far. |
| Announce runs in the store | Not built. It is not atomic, and all revisions ask in the same second. |
| **The leader refuses a new run and names the one that overlaps** | The driver joins that run like any other waiter, and converts its verdicts. The leader compares hashes and keeps no new state. A local check uses the same `AssembledRun`. |

What the other run does not judge is asked for at once, as a speculative run. On idle nodes it counts again, and saves wall time. On a busy cluster it starts afterwards, from the stored states.

Someone who deletes a property because it hangs must not wait for it. So after the count, a child waits only as long again as it has waited for its last verdict or path, and at least 10 s.

Tasks must be equal apart from their claims. With equal dynamics alone, an edited invariant could be served too, but the answer so far and the sightings would need renumbering.

## Figures

The full `modes.py` base of seed 7 and its 13 children that only edit a requirement, at once, on four one-thread node processes with an empty store. One run each on a shared machine, with equal answers.

| | Wall, s | Processor, s |
|---|---|---|
| Before | 78 | 394 |
| After | 39 | 114 |

The same revisions one by one, after the base, whose composition took 24.5 s. Seconds of the composing thread:

| Edit | Seconds |
|---|---|
| A bound that still holds, or a deleted property | None. The job takes 0.8 s, and the command 1.2 to 2.9 s by the machine's load. |
| An added property that holds (two) | 2.4, 2.4 |
| A bound that now fails | 4.4 |
| An added property that fails | 15.1, which misses the aim of half a cold check |

## What was not built

**Keeping the parts of every explored task.** About 5% of the edits of `night.py` add a claim (42 of 897). [Parts](graph-in-parts.md) save at most four fifths of such a check, and nothing on a pallet loop,
while keeping them costs each task 4 to 30% of its count. So a night would lose. An explored line counts again, which is a quarter to a half of its cold check.

**Judging the properties of one composition on several cores.** Each share needs the count and the paths to the findings, and properties share work, such as the search for a home state.
Seconds of a warm thread, single runs, with every fourth property in a share:

| Task | No properties | All | The four shares |
|---|---|---|---|
| Full `modes.py` base | 7 | 14 | 10, 9, 7, 7 |
| Its watchdog is too short | 10 | 48 | 45, 38, 37, 39 |
| Seed 21, r105 | 21 | 116 | 57, 64, 43, 55 |
| A vehicle line in 8 modes | 19 | 66 | 42, 40, 94, 16 |

The first column includes warming up. The longest share takes 0.55 to 1.4 of the whole, for two to three times the processor time. A night ends with its mistakes, which no forecast foresees,
so a split could begin only once they have overrun. The contributions of `AssembledRun` are where to add it. Exploration already judges on all cores of its group.

**Cutting at thin switches.** Derived from one profile and the nights' texts. The largest of five products has 38% of the count, so one revision's count could be 2.6 times as quick on five cores.
Three nights have 95 to 110 distinct products for 183 to 209 distinct lines, which promises at most half of their processor time. The count is now 5 s of a revision.

## Next steps

1. Serve an edited invariant from a run under way.
2. Let jobs with `--fail-fast` wait for runs without it.
