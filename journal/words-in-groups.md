# Words in a group of 64 machines

## Problem

On 64 one-core machines the three large lines that turn to [words](words.md) were to take 7 s each, and took 10 to 16 s. Chains of states had become slower than in 0.4.0, one of them 2.6 times.

Threads cannot show what a group does, since they have no links and share their compiled code. So there were four clusters, of 23 core-hours together, each for a question:

1. Where do the seconds go, one by one and in a profile of the owners?
2. Do scouts that set out from the frontier widen a controller more than those from the entry? Does compressing letters pay?
3. What do the new scouts give the controller, and does earlier lending relieve its fullest owner?
4. What does the build take without instruments, also on lines that were not tuned on?

Times are of the whole command `check --no-reuse`, with checkpoints and traces. Each cluster had other processors, which differ by up to 2x. Every finished count of the three lines was exact.

| Seconds | Transfer, as the cluster's first job | Transfer | Controller | Safety |
|---|---|---|---|---|
| 1: 8bf217d9 | 23.5 | 14.2 | 15.3, 17.6 | 12.9, 11.9 |
| 2: cheaper images and letters, an earlier turn | over 20 | 10.1 | | 8.4 |
| 3: and new scouts, no checkpoint past the peak | 16.7 | 9.7 | 12.0, 11.2 | 7.9, 9.8 |
| 4: 83995c68, with more credit and no scouts in the tail | 21.5 | **8.8, 8.5, 8.5** | **12.3, 11.9, 11.0** | **8.4, 7.0, 7.0** |

Two other controllers, of 2.8e8 and 3.5e8 states, took 7.7 to 8.9 s. Two other transfer lines had 4.5e9 and 4.9e9 states when I stopped them after 25 s, which is about the same rate.

## What the first profile said

The transfer line's owners were busy for 455 s. Images took a third of that, tables a fifth, and compression a tenth. The safety cells' owners spent a fifth of their searching on the homes of targets, and a seventh on finding actions.
The controller's owners searched for a fifth of their time. Its scouts used twice as much, and their first useful seeds came after 2 to 3 s.

## Each change alone

Versions took turns on one thread of one JVM, on a busy machine. Figures are its processor seconds for the first 1e8 states, or 2e7 to 2.5e7 of the safety cells, before and after the change. They are single runs.

| Change | Owners | Transfer | Controller | Safety |
|---|---|---|---|---|
| A marking's moves are remembered, with their targets' shards (`MoveLists`) | 1 | 6.9, 6.9 | 6.9, 6.7 | 7.8, 7.6 |
| Clocks that stop or end are handled all at once (`QuickWriter`); joining in two passes | 1 | 6.9, 5.8 | 6.7, 6.5 | 7.6, 7.4 |
| A closed form for words without a clock at 0; moves of one window share their choice of words; joins that gain little pause | 1 | 5.8, 5.4 | 6.5, 6.5 | 7.4, 8.0 |
| Joining into the later word, so that no store waits for a comparison | 1 | 5.4, 5.4 | 6.5, 6.4 | 8.0, 7.9 |
| A wait of one unit passes once for all moves | 8 | 7.3, 6.9 | 12.1, 11.5 | 7.3, 6.2 |
| Most masks take one byte in a letter, which saves a third of the bytes | 8 | 6.9, 7.3 | 11.5, 12.1 | 6.2, 6.7 |
| All of these | 8 | 8.8, 7.3 | 15.4, 12.1 | 7.4, 6.7 |

These were seen only in the clusters' timelines, and not timed alone:

| Change | Before | After |
|---|---|---|
| Letters are not compressed | 135 s of the transfer line's owners in batches; 6.1 GB | 40 s; 7.0 GB |
| The trial begins at a quarter of the work | The transfer line turns after 1.6 s | 0.9 s |
| A checkpoint waits if the frontier has halved, not only at an eighth | It cost that line 0.5 to 1 s | There is none |
| 160 MB may be in flight, for 56 | In one run the safety cells sent nothing for 1.4 s | 7.0 s twice |
| No scouts at the end of a wide search | A tail of 1.4 s | 1 s less in all, on another cluster |

## Scouts

I ran one scout for each of the 64 sets of the controller's clocks that it might see, and asked which of its states lie beyond the first 6e7 of the search. **Only three sets got there** in 3.2e6 steps.
All three had the scan, the feeder and the slowest cylinder. With just those it took 4e5 steps, and with one more 1.6e6 or 3.2e6. So a group had been living on about two lucky scouts.

Now a scout sees the ticks and mostly two other clocks. A wrong pair runs out of states within 1.5e5 steps. Six scouts of twelve are far after 8e5 steps, and nine of twelve on another controller.
A step on remembered moves takes 0.55 µs, for 1.1 on the interpreter. On 16 threads of a busy machine the controller took 89 to 100 processor seconds for 133 to 145, and 12.2 to 13.5 s for 12.6 to 27.4.

Cluster 4 added a third clock once in six starts. That failed the test of a long drift, so it is once in four again, as on cluster 3.

## Chains

| Processor seconds of the whole check, four runs in turn | 0.4.0 | Now | 8bf217d9, one earlier run |
|---|---|---|---|
| One event drives 20 timed valves | 6.6 to 7.4 | 8.1 to 9.0 | 17.6 |
| Timers of 1009, 1013 and 1019 | 7.6 to 8.5 | 9.2 to 9.9 | 12.6 |
| Blinkers of 499, 503 and 509 | 6.8 to 8.2 | 8.1 to 8.9 | 9.6 |
| Timers of 100,003 and 100,019 | 5.5 to 6.1 | 6.7 to 7.2 | 6.7 |

The valves ran the step rules for every state. Now the decision trees also remember which guards were asked about, and their search takes 1.7 s for 5.8. `MoveLists` took the three timers' from 3.0 s to 2.2.
**A fifth is left.** In profiles about 0.4 s of it are the compilers', which now meet two engines, and up to 0.7 s the words' own. All 59 models of the comparison still take 1.1 times the time of 0.4.0,
also those that end before any trial. I did not find that cause.

## What failed

- **Scouts that set out from the frontier** (6a3fe147), on trips of 2,000 to 300,000 steps. The controller had under a tenth of its states after 15 to 20 s. I expected the exact visited set to guide them. A scout gets far only after it has used up the ordinary states.
- Messages four times as often filled the cores, and gained nothing (12.1 s). Half as often cost 12.9 s. Eight times the seeds from scouts that never end cost 14.1 s.
- Lending from an eighth of the backlog, with more frequent messages: nothing for the controller, and 12.1 s for the transfer line.
- Three hops, earlier scouts and fewer seeds together gave the controller 9.8 s in one run. Three hops had cost diagrams a tenth, so I left it.
- Checkpoints of only the new words were not built. A search of 7 s writes one checkpoint at most, which would hold every word either way.

## The limits

| Seconds | Client | Until words run | Work, if it were even | Idle: start, end and uneven owners | Together |
|---|---|---|---|---|---|
| Transfer | 0.8 | 1.0 | 4.5 | 2.2 | 8.5 |
| Safety | 0.8 | 1.1 | 4.4 | 0.7 | 7.0 |
| Controller | 0.8 | 1.7 | 2.0 | 6.5 | 11.0 |

- **Transfer.** Its owners are busy for 278 s, where tiles of bits in C++ take 18 s on one thread. A word has 3.4 states. For each state, 0.5 words are moved, 1.1 joined and 0.46 looked up in a table, at about 20, 7 and 33 ns.
  A tile holds up to 4,096 states. Only that other form would give much more, and it lacks parts of the language.
- **Controller.** Its fullest owner has 3.0 times the mean, and one home alone 2.1 times. So 6 s of work lie on one core, beside its messages. Hot markings would have to be cut by their clocks, but all that follows the count takes a marking to have one owner.
- **The first job** takes twice as long. Slow machines finish 0 to 4 models of their warm-up, each node then compiles for about 2.6 s, and the last tenth of the search waits for the slowest.
- **Nights of large transfer lines** gain nothing from words. Seed 22 has over 3e11 states in its revisions of one line. 395 cores have 24,000 s in a minute, or under 75 ns a state with nothing left for other lines.
  Diagrams take 30 ns on one thread and 110 to 170 in groups. Words take 210 to 270 ns in a group, and 6 bytes a state for 0.2. So dearer words now need 40 nodes, on which they must catch up within about a second,
  and smaller groups turn only at two thirds of the work. I did not run that night again.
