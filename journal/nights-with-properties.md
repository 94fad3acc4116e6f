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

## What stood in the way of a full night then

No full night had run. Known obstacles, the worst first:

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

One run each, on one cluster, with the code of 369d99f0. Seeds 22 to 25 were kept from all who tuned. The runs that say *stopped* met a limit that I set to spare the machines.

| Night | Seed | Base, s | Revisions, s | What ended last |
|---|---|---|---|---|
| 40 modes | 22 | 21 | 160 | A mistake that fails six properties: 158 s. The next took 88 s, the median 22 s. |
| 40 modes; the power of five workers and the leader was cut | 23 | 1.3, stored | 274 | Such a mistake again: 271 s. The next took 137 s. |
| 26 lines with properties | 22 | 85 | Stopped at 240, 7 left | Transfer lines of 1e10 to over 3.6e10 states, at 2,000 to over 6,000 processor seconds each |
| 26 lines with properties | 24 | 94 | Stopped at 200, 9 left | `E[U]` on a safety circuit, and `live` on a store. The cluster was 97% idle. |
| 26 lines, plain | 23 | 54 | Stopped at 150, 37 left | Pallet loops of up to 1.7e10 states |
| 26 lines, plain | 25 | 22 | 42 | A rotary table of 1.1e10 states |

So the night of modes meets its 15 minutes three times over. The nights of lines miss 3 minutes and 60 s. The night with eight modes for each line was not run again.

**One exploration of the 40 modes**, without properties, had 6.2e9 of its 1.2e10 states after 170 s on 389 nodes, at up to 4.9e7 a second, and had used over 40,000 processor seconds. That is 6.5 µs a state, where one thread takes 1.2 µs
at medium size. So the gain is about 40 to 60 by extrapolation; the run did not end, and one thread was never timed at full size. Composition counts the same states in 20 s on one core.
A machine of that group was lost after 23 s, either to its host or for lack of memory; its log went with it. The search resumed.

### What I guessed wrong

- The issue's hardest night turned out the easiest, since composition suits it. The nights of lines are harder, because one engineer's accumulated edits make a line of 2e9 states ten times as large, many times over.
- I took these machines for half as fast as ours. A composition takes about as long on either.

### Next, in order of worth

1. A composition that judges for minutes keeps one core while hundreds idle (seed 24). Exploration now judges most lines in less than a count, so it should get the idle nodes. Changes that landed after this run (24e7c2f5, dd7f61fb) may have mended a part.
2. Large groups use several times one thread's processor time, and on seed 22 were resized every few seconds. Where a night is short of processors, that decides it. Work out the bound of seeds 22 and 23 from one thread's cost.
3. The night with eight modes for each line: judging its vehicles.
4. A second source for verdicts at full size.

## On one machine, after all of this

The code of 09d25a4e, as the median and range of three runs.

| Seconds on 16 threads, in turns on an idle machine | Transfer | Pallets | Safety | Vehicles | Controller |
|---|---|---|---|---|---|
| 48aed045 | 9.5 (8.9 to 12.2) | 16.0 (15.1 to 26.5) | 9.5 (9.0 to 10.6) | 12.1 (11.1 to 12.3) | 24.0 (23.3 to 24.3) |
| Now | 7.7 (7.2 to 7.9) | 14.3 (12.4 to 14.3) | 10.0 (8.9 to 10.2) | 10.5 (9.7 to 10.7) | 14.1 (14.0 to 15.0) |

That is 6.5 times one thread in the geometric mean, with equal counts. The safety cells gained nothing.

Properties make a medium night of 100 revisions 1.5 times as dear with seed 7, and 2.5 times with the untuned seed 26. Their answers equal those of 48aed045.
Seven full revisions of the modes have the counts of ca673bfc, and 24 traces drawn from the 198 of that night replay.

## On 400 machines again

Since then, the methods have become [two scheduled runs](two-scheduled-runs.md), composition judges lines in about a count, and groups are sized and balanced otherwise.

**Question:** do the nights of lines now meet 3 minutes with properties, also with 8 modes, and 60 s without, on the untuned seeds 27 to 29? What do seeds 22 and 23 take when they are left to end?
They were short of processors even on 400 machines, so 64 cannot tell.

One run each, in this order, with the code of 86f7a3bf. They shared one cluster, and so its store and its forecasts. The last column is what the tasks reported; cores were held for up to five times that.

| Night | Seed | Base, s | Revisions, s | What ended last | Processor seconds: explored, composed |
|---|---|---|---|---|---|
| 26 lines with properties | 28 | 26 | 68 | A mistake in a line of 2e8 states: 66 s. The next took 37 s. | 2,200; 700 |
| 5 lines of 8 modes, with properties | 29 | 26 | 110 | A safety circuit of 7e9 states, composed in 98 s. The next took 71 s. | 6,000; 6,200 |
| 26 lines, plain | 27 | 20 | 73 | Safety circuits of 5e9 states, which take one composition and a large group equally long | 11,100; 700 |
| 26 lines, plain | 29 | 9 | 96 | A safety circuit of 4.8e10 states, composed in 84 s. The next took 34 s. | 1,100; 800 |
| 26 lines with properties | 22 | 35 | 181 | A transfer line of 4.3e10 states. The next took 143 s. | 29,600; 2,400 |
| 40 modes | 27 | 13 | 83 | Two revisions of 1.9e10 states. The median took 21 s. | 2,600; 7,100 |
| 26 lines, plain | 30 | 40 | Stopped at 150, 24 left | Safety circuits, some of over 1e11 states | 21,700; 5,300 |
| 26 lines, plain | 23 | 36 | Stopped at 240, 34 left | 39 pallet loops of over 1e10 states each | 50,800; 5,200 |

Every valid revision of the six nights that ended is complete, with every property decided and no trace left out. Seeds 22 and 23 were tuned on by now. Seeds 28 and 29 turned out to have the largest line of seed 24, which was too,
though with other edits. So the plain seed 29 found that line's base stored. One attempt failed with an index of -1, and its task was then composed. That fits a remembered path that left through an exit, which was mended after this build.
So was [a cursor that read sets before a collection moved them](changed-tests.md). No attempt failed in that way here. 24 traces drawn from the 414 of seed 22 replay, and on its largest line the search and the composition beside it reached the same count.

**One exploration of the 40 modes** had 7.7e9 of its 1.2e10 states when I stopped it after 230 s on 364 nodes. Its owners searched for 14% of their time, handled batches for 16% and waited for 70%.
Against one thread's 1.2 µs a state at medium size, that is a gain of about 40. Nobody has timed one thread at full size.

### The limits

- **With properties**, only seed 22 is at the edge of 3 minutes. It explores 2.2e11 states at 135 ns each, where one thread takes 30. At that cost 395 cores would need 17 s, but no line of that size fits one node. As it is, the groups' work is 81 s of the whole cluster, and they wait for as long again.
- **The plain night misses 60 s on all three untuned seeds**, and on seed 23.
  - A safety circuit of 1e10 to 1e11 states is far cheaper composed than explored: in seed 29, 2 ns a state against 700. So the night lasts as long as one composition on one core. Only a better order, or a saturation on several machines, would shorten that.
  - Seed 23 had explored 7.1e11 states when it was stopped, at 71 ns each. One thread takes 19 ns, which makes over 34 s on 395 cores. [A group's extra work and its waiting](what-a-group-loses.md) make seven times that.

### The smaller nights, with the same changes

Processor seconds with the untuned seed 31, as the median and range of three runs in turns. The checks ran side by side on a machine of their own.

| Check | 8bf217d9 | 532cd3fa |
|---|---|---|
| 26 lines, medium, the base and 100 revisions, on 8 threads | 127 (120 to 134) | 123 (116 to 124) |
| The same with properties | 197 (185 to 197) | 179 (170 to 185) |
| 12 small revisions of the 40 modes, warm | 38 (37 to 41) | 38 (37 to 39) |
| The medium base of the 40 modes, with its properties | 23 (21 to 25) | 25 (24 to 26) |

On a busy machine, the full base took 24 s. A changed bound then took 1.1 to 1.2 s, or 2.6 to 2.9 s under a heavier load, and an added `AG (.. E[.. U ..])` 6.6 to 8.2 s.
Thin switches are still not cut.
