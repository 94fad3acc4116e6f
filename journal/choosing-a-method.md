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

## A guard that paid

A composition's witnesses are replayed before its outcome is stored, and a failure hands the task to exploration. An
early composer gave a wrong path across a switch for about one random model in fifty. The job's own replay caught
that, but only after the outcome had been stored, where it would have failed every later job too.

## A forced composition

With no search to race, `CompositionAlone` allows two minutes plus 150 ns for each known state. A fixed limit would end a
composition that is far ahead, and the allowance covers a count that stays low and then jumps.
