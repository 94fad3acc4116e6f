# Tenths against 0.6.0

**Problem.** No model in tenths was to get slower, yet they took about a tenth more processor time than with 0.6.0. Profiles of both builds, subtracted method by method, showed these causes.

| Cause | Change | Gain |
|---|---|---|
| Deciders beside counts that end | [A trial](deciders-beside-a-count.md) | They had 8% of a small night. |
| A trace stepped back by a preimage even from a set of one state. A watchdog's million moves took three times as long. | Such a set gives its state at once. | That model went from 1.25 times the processor time of 0.6.0 to 1.0. |
| A model's bytes, which every faulty revision needs to look up its proofs, took longer than parsing it. A third was the look-up of each small value's identity. | Only formulas and long lists are looked up so. The bytes are the same. | 80–130 ms became 32–44 ms for the factory. For a model of many lines, 15 became 13. |
| Claims about the whole graph built streams for each region, in code that was not yet compiled: 15% of a small night, and as dear in 0.6.0 | Loops | Not timed alone |

## Measured

A quiet machine of 32 cores, empty stores, the builds in turn. The nights of 100 and 300 and the lone revision gave equal counts, and the last two equal verdicts; the others' answers were not compared here.

| Work | Cores | 0.6.0: wall; processor, s | Now |
|---|---|---|---|
| 100 full revisions of the line with 40 modes, before these changes | 32 | 97–104; 2,010–2,680 | 61–66; 1,590–1,740 |
| 9 medium ones, 12 and 3 runs | 8 | 13–48; 88–350 | 15–19; 111–143 |
| 100 small revisions of many lines, likewise | 8 | 12–14; 85–102 | 12–15; 85–111 |
| 300 medium ones, with other tenants on the host | 32 | 24, 32, 25; 526, 587, 574 | 43, 24, 28; 692, 584, 673 |
| One full revision with 40 modes, likewise | 8 threads | 14–17; 27–39 | 12–18; 76–121 |
| 59 models with known answers, geometric mean | 1 thread | 1 | 1.06 in processor time |

**So the aim is missed in the last three rows.** The lone revision is no slower, but fills its idle cores with the trial and with further compositions. The medium night is profiled [below](#measured-again).
Four of the 59 are tiny nets with an `anytime` window that closes. Composition used to refuse those at once. With 16aa0776 it got the first turn, which added 2 s to their 3. With the search first, the four take 0.93 to 1.06 times the processor time of 0.6.0, in one run each. Doing so for all such small nets cost one with short timers its reuse of modules, so it holds only if the clocks count to 1,000 in all. The table is from before that.

## One long wait made a line eight times as slow

A model that read the race between methods a second time asked which lines in tenths [count as milliseconds](zones.md#choosing). One window of 500 units was enough, which is 50 s in tenths, and so was one of 50 in a line whose other timers are exact.
Beside zones a composition shows only its first state, so it got a twentieth of the time. None of the 59 models has such a window, so it gave them one. These are processor seconds of single runs on one thread of a busy machine.

| Line, and its long wait | 0.6.0 | Before | After |
|---|---|---|---|
| Four safety cells; the stop button is held for up to 600 | 12 | 92 | 11 \* |
| The same, for up to 6,000 | 13 | 89 | 14 |
| The same with exact timers; up to 80, and 600 | 11; 12 | 36; 32 | 10; 11 |
| Three safety cells; a part may take 600 | 14 | Not counted in 60 s | 12 \* |
| Three safety cells; each door is open for up to 600 | 10 | 16 | 11 |
| Transfer line; a part may take 3,000 | 17 | 24 | 17 |
| Transfer line with exact timers; a part may take 100 | 12 | 30 | 12 |
| Transfer line; each alarm waits for up to 600 | Fails after 46 | 18 | 18 |
| Vehicles; pallets; queues; PLC; changeover, each with one wait of 600 \* | 11; 25; 10; 20; 28 | 15; 27; 10; 16; 21 | 12; 31; 11; 13; 23 |

The first remedy asked for three wide windows, or one of 5,000. The starred figures are its, and the present rule chooses alike for them. It failed on the second row: I had assumed that a composition pays for a window's width, and it hardly does.
Now a wide window counts only if a quarter of the timers are long, and the median window only then or among three different widths. Other lines begin as in 0.6.0, and may still turn to zones, as the line of alarms does.
The rule still reads only the nets. A line in tenths with many timers of over 20 s is taken for one in milliseconds, and if only composition can count it, it may take twenty times as long as in 0.6.0. None was tried.

The other changes to the race showed no fault in that reading. The second trial after 8 s is also paid where the first lost fairly; its cost was not measured.

## A count that ends at the bell

`changeover_7` took 11 processor seconds or 19. A log of the race showed why: its composition prepares for about 530 ms and has all states 373 to 410 ms later, and its first turn ends at 400 ms.
Cold code and large models slow both parts alike, so the first turn now lasts as long as the preparation did, if that is longer. A composition that loses all the same costs at most 400 ms more.
Six runs on an overloaded machine then took 14 to 15 s, and none 19. The quiet runs below came before this change.

## Measured again

A quiet machine of 32 cores, three runs each in turn, with the first of those two changes. No count, verdict or time differs.

| Work | 0.6.0 | Now |
|---|---|---|
| 300 medium revisions of seed 1, under a profiler: wall; processor, s | 61, 69, 45; 1,117, 1,859, 1,145 | 48, 42, 42; 994, 861, 904 |
| 59 models, 15 at a time, geometric mean of processor time | 1 | 1.07, 1.08, 1.08 |

**That night is faster** in each pair of runs. Its searches, which lose to the compositions, fell from 420 to 120 processor seconds, and the collector from 150 to 75. The deciders add about 25, and reading, driving and storing about 8.
The earlier night took half the time in both releases, so it was another one, and its seed was not noted. Those 33 s would be 7% of it, which is about what it had lost. That is reasoned, not measured.

**The single models stay slower,** by about 0.3 s each, and the longer ones by about 4%. `pallets_8` took 31 s for 25 there, and 36 to 37 for 30 to 35 under a profiler, spread over composition, search and compilers alike.
Eight profiles of a line of three stations put two thirds of the difference in the compilers: 3,976 compilations for 3,813, of which 302 are optimised for 284. A quarter of the rest is packing the count for the store.
The start cache is not the cause, since 576 classes load from outside it, for 581. Nor are the deciders or zones, which do not run. I found nothing there that a small change would win back.

## Measured last

Release 0.6.0 and 1380f431, on a machine of 32 cores.

| Work | 0.6.0 | 1380f431 |
|---|---|---|
| [100 full revisions with 40 modes](short-revisions-first.md), three runs each in turn: wall; processor, s | 76–85; 1,790–2,420 | 56–64; 1,460–1,710 |
| `compare.py --jobs 4`, once, on 8 cores beside two small clusters on others: the sum of 59 models, processor s | 381 | 410 |
| Their geometric mean | 1 | **1.08** |

Both releases gave all 59 known answers. No model is over the script's limit of 1.3 times and a second, but two are near it: `pallets_8` took 26.9 s for 20.3, and `pallets_7` 15.9 for 12.2.
So the night is faster, and the single models still miss the aim.

## The JVM's options

| Tried | Result |
|---|---|
| Compact object headers | Within the spread on six kinds of work. Left out. |
| Inlining 8 deep, not 15 | No gain |
| Six compiler threads on 8 cores, not four | The small night gains a tenth, and single checks lose up to 5%. |
| Method profiles in the start cache, trained on the very plant | No gain beyond a busy machine's noise |
| One core: the quick compiler alone | 6.1, 4.9, 4.7 and 11.4 s become 3.7, 2.7, 2.9 and 5.4 on the plants that TChecker ends in 11 to 21 s. But the JVM cannot change its mind when a search proves long. |
| One core: the optimising compiler waits seven times as long | Those plants gain 7 to 19%, and a search of 35 s loses 29%. |

That is the limit of a new process against TChecker. Of the 5.7 s for the vehicles, the search and its traces take 1.9 s in code that is still being profiled, the compilers 2.6 s, and the start the rest. Compiled, it takes 0.9 s. Five times TChecker's speed would be 2.6 s.

An edit of the factory takes 5.3 to 5.8 s on 8 cores, cold, for 24 s of processor time. A third of that is the compilers', and over 1 s passes on one thread before the first walk. The aim of 5 s is missed.

`submit` stays as it was. Reading a factory takes 43 ms once compiled, and no method has a twentieth of that. So 300 revisions on two cores cannot take less than 6.5 s, before 5 s of compiling.

## The other commands

Wall seconds on three cores of a busy machine, one run each. The API was timed only through these commands.

| Command | Small | Large |
|---|---|---|
| `simulate` | 0.7 | 1.5 for 500 steps of the factory; 8.5 for 100,000 |
| `diagram` | 0.5 | 1.3 |
| `query` | 1.3 | 4.6 for 1e8 states, cold |
| `export` | 1.7 | 7.2 for a transfer line of 1e7 states |
| `check --against` | 1.2 | 15.5 for two cold factories; 3.2 from the store |
| A line with an IEC 61499 controller | 2.6 | Not timed |
| `status`, `report` | 0.8 | 0.7 with 60 jobs; 2.4 on a node that had just been given them |
| `check --cluster` | 1.2–1.5 | 12 for 60 revisions, as text |
| `generate --unit ms` | 0.9 | **33** for a night |

The worst gap was the last: each revision's files were converted anew, though most are equal. It now takes 14 s on one core, and writes the same files.
