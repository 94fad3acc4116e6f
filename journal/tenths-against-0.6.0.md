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

**So the aim is missed in the last three rows.** The lone revision is no slower, but fills its idle cores with the trial and with further compositions. The medium night was not profiled.
Four of the 59 are tiny nets with an `anytime` window that closes. Composition used to refuse those at once. With 16aa0776 it got the first turn, which added 2 s to their 3. With the search first, the four take 0.93 to 1.06 times the processor time of 0.6.0, in one run each. Doing so for all such small nets cost one with short timers its reuse of modules, so it holds only if the clocks count to 1,000 in all. The table is from before that.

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
