# Nights with properties: where they stand

The joint effect of [judging task by task](properties-across-tasks.md), [cones and module proofs](cones-and-module-proofs.md) and [composing many modes](composing-modes.md).
Those entries have each gain alone.

## Method

Release 0.4.0 (ca673bfc) and c43a69ce took turns, three times each, on an idle machine of 32 cores. Six checks ran side by side, each with its own store, and all were stopped after 100 s.
Figures are processor seconds of the whole command, user and system, JVM start included: the median, and the range. Revisions are of seed 11, which nobody tuned on. The bases of the 40 modes were tuned on.

| Check | Threads | 0.4.0 | Now | Answers |
|---|---|---|---|---|
| 40 modes, small base, 40 properties | 1 | 87 (85 to 92) | 12.4 (12.1 to 12.8) | Equal |
| Its 12 revisions, warm | 4 | At most 2 were done | 40 (40 to 43) | Not compared |
| 40 modes, medium base, no properties | 1 | 28 (27 to 31) | 17.1 (17.0 to 17.9) | Equal |
| The same with 40 properties | 1 | No verdict | 22.8 (22.0 to 23.0) | None to compare with |
| 26 lines, medium, 100 revisions, no properties | 8 | 113 (107 to 127) | 116 (113 to 123) | Equal |
| The same with properties | 10 | The base had no verdict | 192 (182 to 195) | None to compare with |

So properties add a third to the medium line of modes, and two thirds to this night of many lines. Another seed's night, on a busy machine, took three times its plain night.

On 59 models without properties and with known answers, one thread takes the same processor time as 0.4.0, with no wrong answer. On four node processes, 82 revisions of three generated nights
had the counts, verdicts and longest times of 0.4.0.

## What stands in the way of a full night

No full night has run, on any number of machines. Known obstacles, the worst first:

1. One full revision whose watchdog is too short was stopped after 348 s without an end ([composing-modes.md](composing-modes.md)). Its verdicts were known after 60 s; the traces and the race of the methods were not.
2. A deep trace takes 30 to 40 s at full size, and a mistake fails many properties at once.
3. A revision that only changes a bound is computed again if its parent is still under way.
4. Thin switches are not cut, and one task's properties use one core.
5. Medium and full answers have no second source. Exploration now decides the medium base too, and should be compared with composition.

## First run on separate machines

On 32 cores, 30 full revisions of the line of modes (seed 21, all ten growth edits among them) took 33 to 65 processor seconds each, and eight mistakes 50 to over 340.
The largest lines of the other night need more memory than one small node has, so they are judged by groups, whose rounds cost a hundred times more between machines than between processes.

**Question:** on one-core machines of 4 GiB, which tasks end last in each of the three nights, and does any lose its verdict for lack of memory? 64 workers answer that, since the last tasks do not depend on the number of machines.

Seed 21 on 65 machines, with the code of 651312cc, one run each:

| Night | Base, s | Revisions, s | Processor seconds | What ended last |
|---|---|---|---|---|
| 26 lines with properties | 86 | 163 | 6,200 | Three vehicle lines of 9e8 states, which never got a second core while 56 idled |
| 40 modes | 34 | 698; all but one after 380 | 13,600 | A mistake after which no state is a home, so that each `AG EF` took a minute |
| 5 lines of 8 modes, with properties | 146 | 39 were unfinished after 300 | | Edits of a vehicle line of 5e8 to 1e9 states. Half were composed, and judged one property for minutes. |

No verdict was lost for lack of memory. I had expected the edits that multiply the states to end last in the night of modes, but composition hardly feels them.
The last base was judged twice, because one of its 34 nodes was taken for slow and the group was suspended.

## On 400 machines

By 44dd4c53, twenty mistakes of the untuned seed 22 took 24 to 156 processor seconds on one thread, which promises the 15 minutes.

**Question:** how long does each night take on 400 machines, on untuned seeds and with a node killed every minute? There every revision starts at once, and the last tasks can have hundreds of nodes, which 64 machines cannot show.
And what does one exploration of the 40 modes gain from all of them?
