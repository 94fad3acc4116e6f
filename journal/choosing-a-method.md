# Choosing between composition and search

## The problem

Composition wins a thousandfold or loses outright, and nothing in a model's text says which. The aim is 1.3 times the better
method's time plus a second. All figures here are single runs on a shared machine at a load of 25 to 55, in cold JVMs.

## What came before

| Version | Rule | Why it went |
|---|---|---|
| e1c0a30 | A head start of 0.6 s of wall time, then a tenth of 100 ns for each known state | Wall time gives up too early on a busy machine |
| db93b1b | Head starts drawn from the process's savings, 150 ns a state, and a flag for a shape that had lost | A search of sets takes 15 to 700 ns a state. A forecast of 275 s let one core compose alone for 551 s while its group idled. The flag stuck. |

## The signal

Composition's count of moments, divided by the search's count of states after the same processor time:

| Model | At 1.3 s | At 3 s | Composition, s | Search, s |
|---|---|---|---|---|
| A rotary line of 3.5e9 states | 1,000 | | 1.2 | over 10, at 2% |
| `safety_8` | 50 | | 1.3 | 53 |
| `press_8` | 60 | 20 | 3.8 | 9.9 |
| `changeover_8` | 22 | 3 | 3.3 | 3.6 |
| `transfer_8` | 20 | 2.5 | 3.3 | 3.2 |
| `plating_7` | 12 | 8 | over 50 | 11 |
| `pallets_8` | 2.5 | 1.5 | over 40 | 28 |
| `agv_8` | 1.5 | 2 | 27 | 50 |
| `plc_8` | 1.5 | 1 | over 50 | 6.4 |
| `festo/faults` | 1 | 3 | 35 | 13 |
| `fifo_8` | 0.75 | | 8.4 | 2.9 |

On 29 models, composition won clearly only where the ratio stayed above 10, `agv_8` apart. So it leads from a ratio of 5, and
the other method gets a tenth or a fifth. The rules are in `check.plan.MethodPolicy`.

- The rule limits itself. Once composition has all moments and works on edges and paths, its ratio falls with time.
- Moments are not states: `furnace_7` has 20 for each. That is why the margin is not 1.
- A search's first second is 10 to 1,000 times too slow to go by. It is credited with a second at a typical speed. With a
  credit that never faded, a made-up task with a very slow search cost 1.7 times its composition.
- The number of states a marking was not used. It is low for both `agv_8` and `pallets_8`, and the search's speed already reflects it.
- The search had to learn to pause. Otherwise a composition that takes the lead late pays for a whole group until it ends.
- The processor clock takes 30 to 50 ms to load, so the first 200 ms go by wall time.

## Result

Wall seconds of the whole process, with an empty store. The first four plants were not looked at until the rules were fixed.

| Model | Default, 1 thread | Best method | Default, 8 threads | Search, 8 threads |
|---|---|---|---|---|
| `junction` | 8.6 | 6.8 | 5.1 | 4.1 |
| `sewage` | 15.5 | 13.7 | 9.0 | 9.5 |
| `sorter` | 3.0 | 3.0 | 2.8 | 6.8 |
| `wafers` | **7.7** | 4.6 | **5.8** | 3.2 |
| A timed chain of 300,001 states | **4.1** | 2.2 | **4.3** | 2.2 |
| `transfer_8` | 4.5 | 3.7 | 4.5 | 4.0 |
| `plc_8` | 6.9 | 5.2 | 12.3 | 9.1 |
| `safety_8` | 2.2 | 2.0 | 3.3 | over 25 |
| `fifo_8` | 4.9 | 3.6 | | |
| `rotary_8` | 2.3 | 2.6 | | |
| `changeover_8` | 7.3 | 8.3 | | |
| `press_8` | 5.4 | 4.9 | | |
| `furnace_7` | 2.9 | 1.5 | | |
| `plating_7` | 14.3 | 11.1 | | |
| `agv_8` | **over 50** | 34 | | |

Bold figures miss the aim. `agv_8` looks like `pallets_8` until composition is nearly done. The others miss by under a second: the
trial of 0.9 s takes longer than that on a busy machine, and both methods' code must be compiled.

Starting the search after 0.4 s where a task already has several cores gained about 0.2 s on the chain, and nothing
measurable on `fifo_8` or `furnace_7`. It cost `safety_8` 1.4 s of processor time, and was dropped.

## What the first night on 400 machines showed

Composition counts moments of waiting, and a search is slow in its first seconds. So on the largest transfer lines the
policy took the search for 650 s of work where it was 85, and let composition lead. The paused search gave up its group,
regained it, and lost it again, for 20 to 25 s in each such task. No test on one machine had shown this.

Composition now needs its fivefold margin against a group too, and 20 times more while a forecast says that the search
wins. Obeying such a forecast outright was tried first; a wrong one then cost 105 s for 5. Composition also rests while
the search looks for paths: the two had shared one core for over a minute.

## History first, and a loser is dropped

Owners came to work in lock step, and the search became 1.5 to 3 times as fast. A composition on an owner's core then slowed a whole
group, and one that only rested held up to 1 GiB. Most tasks of a night are small edits of a line that was just answered. So:

- The method of the forecast works alone for three times its former time, plus a trial's. This is the obedience that was rejected above. A wrong
  forecast now costs about 3.5 times the forecast once, and a group uses that up in a fraction of the wall time.
- A composition that does not lead after its trial ends. It starts again, four times as long, once that is 15% of the search's time.
  In a group it always has its own core.
- A search's time is its processor time divided by 1.75 while it is spread. The exponent 0.65 before it was a guess.
- A large group can outrun a composition that is far cheaper, and history would then never try composition again. So one that had all its states
  in a fifth of the search's time is recorded as the winner. Moments alone are not enough for that: a large transfer line shows them almost as fast.

History was checked on two full nights, with only the base recorded. All 423 new tasks had a forecast. 408 took it from their own line, and
the other 15 from a twin of the same family and number of units. The greatest distance to the own line was 0.60, against a limit of 0.8.

Wall seconds of the whole process on four cores, with an empty store. Single runs at a load of 25 to 30. Of the 29 plants, these are all that miss
the aim, in bold, and the largest:

| Model | Default, 1 thread | Best method | Default, 4 threads | Best method |
|---|---|---|---|---|
| `changeover_8` | **8.1** | 4.0 | 6.8 | 5.2 |
| `bottling_8` | 5.0 | 3.3 | **5.1** | 3.1 |
| `pallets_7` | 7.4 | 5.4 | **7.3** | 4.8 |
| `pallets_8` | 12.6 | 13.4 | **14.2** | 9.8 |
| `supervisor_7` | 4.8 | 3.1 | **6.6** | 3.8 |
| `agv_8` | 22.5 | 19.5 | 14.7 | 14.5 |
| `plc_8` | 7.2 | 6.9 | 9.8 | 9.9 |
| `transfer_8` | 5.4 | 3.7 | 4.4 | 3.6 |
| `rotary_8` | 1.6 | 2.1 | 1.8 | 2.1 |
| `safety_8` | 2.3 | 1.6 | 1.9 | 1.6 |

`changeover_8` has all its states after 1.3 s, and then needs 4 s for 34 paths. On four threads the compiler has no core left, and the young
collections take 0.6 to 1.1 s longer after a composition. The ten smallest plants were not run on four threads.

| Tried | Result |
|---|---|
| A head start of 0.9 s that includes building the components | `rotary_7` and `rotary_8` show no state for 0.7 s, and were paused just before their end: 5.6 and 5.3 s against 2.4 and 3.5 |
| Dropping a composition after 1 s if it is slower than a typical search | No clear gain, and it drops the winner where both methods are slow |
| The serial collector for the default too | Between 0.75 and 1.45 times the time, by model |

## What composition costs on a night's lines

Seconds of the composing thread, in a new JVM and on its second run:

| Line | Components | States | Edges | Paths | All |
|---|---|---|---|---|---|
| A rotary table of 3.5e9 states | 0.8; 0.2 | 0.3; 0.1 | 0.2; 0.2 | 0.1; 0.1 | 1.5; 0.6 |
| A safety cell of 1e8 states in its first mode | 0.4; 0.1 | 1.2; 1.1 | 0.3; 0.2 | 0.8; 0.6 | 2.7; 2.0 |
| `changeover_8` | 1.3 with its states; 0.7 | | 0.6; 0.5 | 4.5; 3.8 | 6.4; 5.0 |

On one core the compiler adds as much again, so a warm node gains more than any of the following, none of which was kept.

| Tried | Result |
|---|---|
| `witness.Tracer` for the far goals | `changeover_8` 1.4 s against 4.3, but the safety cell 4.8 against 0.5 and a rotary table 0.8 against 0.1. Paths were up to twice as long. |
| Each guided search notes every open goal | No gain, and longer paths |
| A smaller cache of results, or a small one for unions alone | Look-ups are a third of the time, but what was saved in misses went into work done again |

## Late trials on a cluster

In a night on 400 machines, some edits made a transfer line several times larger. Their searches overran the forecast, and the trial that
followed found states 50 times as fast, so groups of 30 to 90 nodes were paused and shrunk. Composition then took 40 to 80 s for its last states, or
never got there, and the searches had to grow again. A late trial therefore stops no group. In the same night, two revisions waited 30 s for a
composition that had been forecast, and were then searched. That wait is now 10 s.

## A guard that paid

A composition's witnesses are replayed before its outcome is stored, and a failure hands the task to exploration. An
early composer gave a wrong path across a switch for about one random model in fifty. The job's own replay caught
that, but only after the outcome had been stored, where it would have failed every later job too.

## A forced composition

With no search to race, `CompositionAlone` allows two minutes plus 150 ns for each known state. A fixed limit would end a
composition that is far ahead, and the allowance covers a count that stays low and then jumps.

## One estimate, with properties in it

The rules above were made for counts. With properties they lost whole lines to the wrong method:

- A composition counted as stalled after a minute without new states, also when it had them all and was tracing. That left a full `modes.py` revision of 1e10 states to exploration.
- One that had counted in 1 s and needed 3 s more for 40 properties was dropped at 2.5 s, since a typical search would count as fast. The real search is 20 times slower, and has the properties still to judge.
  The medium `modes.py` base then had no verdict after 32 s, where composition takes 4.

I recorded both methods' progress on 122 tasks, in warm JVMs: the plants of sizes 7 and 8, the giants, the FESTO line, and the bases of eight nights. Policies were then replayed on the curves.
Runs were cut at 20 to 60 s, and a cut search's end is extrapolated. The curves show that composition's winners count in about a second, and that properties multiply a search's time by 2 to 4, but a composition's by 2 to 20.

So there is one estimate, the search's time for the states that composition knows. A composition that has counted may take what the search still would. The loser rests and gets a share, and is ended only for its memory.
Trials, their growth and the near miss are gone. Times are against the better method alone, with 0.2 s added to both for the mean:

| Replayed | Mean | Sum | Sum, if each line keeps the method that won |
|---|---|---|---|
| The former rules | 1.57 | 1.39 | 1.10 |
| One estimate; a lead of 5, a share of 10% | 1.33 | 1.16 | 1.02 |
| The same without the factor 3 for properties | 1.39 | 1.20 | 1.04 |
| The same with a share of 5% | 1.32 | 1.14 | 1.02 |
| The same with a head start of 0.25 s; of 0.6 s | 1.30; 1.36 | 1.18; 1.16 | 1.03; 1.02 |
| **A lead of 4, a share of 5%** | 1.33 | 1.14 | 1.03 |

These curves chose the constants. A first tuning on 57 of them gave a sum of 1.04 there and 1.25 on 35 others, so I took round values. 44 tasks still exceed 1.3: most take under a second, where the head start shows.
The worst large one takes 3.3 times as long. It is composed three times as fast as it is explored, but never shows a lead of 4.

| Tried | Result |
|---|---|
| A share that grows with the lead | No gain in the replay: what near winners save, near losers spend |
| Comparing true states, not moments, by an oracle | 1.19 against 1.25 on the tasks over 2 s. It would cost an image at each estimate. |
| A lower lead for tasks of many modes | Gains on one line only, which a lead of 4 also catches, narrowly |
| No allowance for a quick composition to finish | Equal in the replay. In a cold JVM `changeover_7` took 14.9 s for 8.0, since the search must first be compiled. The replay cannot show that. |
| Two runs at the leader, one for each method | Not built. A composition cannot be suspended, so on one core the scheduler could not give the two turns, and each driver that shares a task would have to judge the race. |

Composition has its own thread, and `MethodRace` watches both from outside. In a group they work on different nodes. I expected less code, and was wrong: the classes of the race grew from 1,005 to 1,123 lines.

History had two faults. Its key summed the instances of all modes, so in a night of one line a third of the revisions had no forecast. And a task with one property took the forecast of one with 40.

### Real runs, in cold JVMs

Processor time of the default over that of the better method alone: whole commands with one thread and an empty store, on a quiet machine, the medians of three runs in turn.
The engines changed between the two commits too. The night's seed was not tuned on.

| Model | 48aed045 | 263a3e61 |
|---|---|---|
| `rotary_8`, `safety_8`, `transfer_8` | 1.0 to 1.06 | 1.0 to 1.04 |
| The giant safety cell | 1.17 | 1.03 |
| `plc_8`; `pallets_8` | 1.19; 1.20 | 1.11; 1.20 |
| `bottling_8` | 1.38 | 1.32, once 1.9 |
| `changeover_8` | 1.10 | 1.32 |
| `fifo_8` | 1.26 | 1.43 |
| Medium `modes.py` base | 1.27 | 1.37 |
| Medium base of `night.py --properties --modes 8`, seed 12 | 1.52 | 1.30, once 1.5. On a busy machine it was 2.1. |

So on cold checks of ten seconds the new rules gain nothing on the whole, and the aim of 1.3 is missed on several. Their gain is that no large composition is lost. The medium base was lost only on the busy machine.
`changeover_8` and the medium base paid for compiling a search that began after their count. The allowance to finish then went from 3 to 5 times the count, and from 3 to 8 s at most.
On the busy machine that left the first at 1.0, and took the second from 1.42 to 1.19. The night's base stayed at 2.1: one line counts quickly and judges slowly, and a cold search looks slower than it is.
On a known line the other method takes no time at all.

### Next steps

1. Estimate true states early, while the sets are small. Losers with a lead of 3 to 5 have 3 to 6 moments for each state.
2. Let a line that is often edited try its other method once, on an idle node. History never corrects a near tie.
3. Start a task's composition and search on two nodes at once if many are idle. The head start costs such a task up to 1.2 s.
