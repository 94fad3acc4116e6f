# Tests of known issues, and three loosened assertions

## A known issue's test names its failure

79 of the 81 tests that were expected to fail accepted any failed assertion. Such a test stays "skipped" when its set-up breaks, and then shows nothing.

| Option | Judgement |
|---|---|
| Pioneer's `@ExpectedToFail`, with an exception class for each test | It matches only classes, so each assertion would need a wrapper, and a mark could still go without |
| A call that wraps only the last assertion | Many of these tests do their work in that assertion's argument, or share it with tests that pass |
| **An annotation that must name a part of the message** | Chosen. It does not compile without one, and refuses one of under ten characters |

The texts come from the failures of a whole run. All 50 tests that were converted at first failed in the assertion that they were written for, so none was hiding a broken set-up.
Half had messages as bland as "Expecting value to be true", and got a description. Where a job fails, the text names the cause in its result.

## Three loosened assertions

They were reviewed by a model that wrote none of them.

### 419c9200: a sequence became a prefix and a length

The new assertion only looked looser. A sorted list of 13 booleans that starts with three times false and then true is one list. It is spelled out again.

The old length, 6, was out of date: 64c3330a had lowered the lead that a late composition needs from 5 to 2.5. A typical search finds the test's states in 65 s and each poll takes 2 s,
so those leads end after 6 and 13 polls.

### 0a89728d: 2 s of slack in the watch on idle cores

The watch fails if a timed line would be a fifth faster on twice its cores, and stays narrow beside idle ones for over 3 s. The commit added 2 s for the move.

Without them, one night of eight fails, with 3.3 s. There a transfer line on 11 cores has 8.4 to 7.0 s left, and a free move to 22 would save 1.6 to 1.3 s. But the simulation charges 0.4 s for the stop
and 0.8 to 0.9 s for work that new owners repeat. So the move saves 5% at most, and not a sixth. An allocator that doubles a group on idle cores for any gain does no better:

| Mean of seeds 101 to 108, s | As it is | Doubles for any gain |
|---|---|---|
| Transfer lines | 39.8 | 39.8 |
| Pallet loops | 204.6 | 207.6 |

**The old test was wrong** to take a move for free, and **the new one was too loose** for a young task, whose move costs 0.4 s. The watch now allows what the simulated move costs, and never more than the 2 s.
The commit also dropped the bound that nights with kills are no faster than calm ones. It holds, and is back.

### 90723659: "end together" became "nearly together"

The assertion stayed exact, but went from 20 and 10 cores to 19 and 11. The allocator had changed from serving the task that ends last to lowering the sum of the times to the fourth power.
With true forecasts the old answer is better, at 17.1 s against 18.0 s. No entry had measured that change alone, so two rules that give 20 and 10 were built.

| Night on 400 nodes, mean s | Seeds | Fourth power | Last to end | Fourth power times the speed that a core adds |
|---|---|---|---|---|
| Pallet loops | 101 to 116 | 207 | 202 | 206 |
| Of a line that gains more | 101 to 116 | 134 | 135 | 136 |
| Transfer lines | 101 to 116 | 39.7 | 40.5 | 39.4 |
| One giant that is underrated | 101 to 116 | 111 | **101** | 108 |
| Plain nets | 101 to 108 | 41.2 | 39.4 | 40.5 |
| A dozen large tasks | 109 to 116 | 141 | 139 | 140 |
| Tasks that fill the memory | 109 to 116 | 289 | **307** | 293 |
| Cases of `SimulatedNightTest` that fail | | 0 | 3 | 2 |

Last to end is 9% better for the giant, and 6% worse where memory is short. It misses two bounds on whole nights, by 0.6% and 2.8%, and the watch on idle cores by 0.5 s. The third rule fails that watch
twice, once with 21.5 s. There two large searches stand still for over 10 s beside idle cores; why was not found out.

So the old test was right for the old rule, and the new one is as exact for the new rule. No rule is best everywhere, and to go back would have meant loosening other bounds. The fourth power stays.

## A second check

A further model, which wrote none of those changes, read all 50 marks. Two named only AssertJ's general wording, and now name a description of their own.

- **419c9200:** confirmed. The sequence has since gone with the signal that it watched, and the race's new test asserts an exact sequence of turns.
- **0a89728d:** confirmed. The watch allows a move's simulated cost, and the bound on nights with kills is back.
- **90723659:** the old test was **not wrong**, and its answer is **not restored**. By the law of speed-up, 20 and 10 cores end after 17.1 and 16.8 s, and 19 and 11 after 18.0 and 15.3 s.
  The fourth powers add up to 165,000 and 160,000, so the new assertion is exact for the new rule, which ends this case 5% later. The commit's six other changes to assertions and workloads are as strict or stricter.

## 90723659, restored

The test demands 20 and 10 cores again, and no other test has changed. The allocator has two changes:

- The gain of the task that would end last counts twice. That gives 20 and 10, and all other tasks keep the fourth power's allowance for wrong forecasts.
- Idle cores double a group if that seems to gain a third of what it costs, where it had to gain all of it.

**Why large searches stayed narrow beside idle cores** is now known. A search of 25 GB on 49 nodes seemed to gain 6.2 s from doubling, for 6.8 s, and stayed at that edge for 27 s.
The rule before this change did so too: it failed the watch on seven of nine other seeds, and passed only on the test's. Such a move about breaks even, so making it hardly shortens those nights.

| Mean s of seeds 301 to 309, on 400 nodes | Before | Eighth power | That, and half the cost | **Last counts twice, and a third** |
|---|---|---|---|---|
| Pallet loops | 207 | 206 | 206 | 197 |
| Of a line that gains more | 132 | 134 | 135 | 134 |
| Transfer lines | 39.8 | 40.6 | 39.3 | 39.8 |
| One giant that is underrated | 111 | 108 | 108 | 112 |
| Plain nets | 38.6 | 38.9 | 39.3 | 38.9 |
| A dozen large tasks | 145 | 144 | 144 | 145 |
| Tasks that fill the memory | 292 | 292 | 293 | 290 |
| Of these 63 nights, those that fail the watch; the longest | 7; 30 s | 8; 29 s | 1; 3.3 s | 1; 6.7 s |
| Plain nets with kills, seeds 301 to 324; the worst | 43.2; 58 | not run | 45.6; 69 | 43.1; 50 |

Groups move 0 to 5% more often. The weight of the last was not run alone on these nights.

**The constants were tuned on the test's seeds.** Its bounds on whole nights lie within about 1% of what any of these rules takes. Of 18 settings that were tried, 13 missed one of them by under 1%, and one missed the watch.
Four met both. Of those, the seventh power with a quarter failed the test with kills, at 167 s for 149: a long task had too few cores for too long, was then the last, and took every kill.
Higher powers were about 6% slower under kills on other seeds too, so they went. So the pass of the chosen setting shows little, and the table, from other seeds, shows that it costs nothing beyond the noise.

## Wrong guesses

- **That the fourth power would win clearly.** Over all nights it only draws with the simpler rule. It is also the cause of the slower giant that [Sizing groups](sizing-groups.md) reports.
