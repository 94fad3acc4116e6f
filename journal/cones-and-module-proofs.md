# All properties for two counts, by exploration

## The problem

A line in 40 modes with 40 properties was counted in 2.8 s and judged in 65 s (small: 1.2e6 states, 2.2e5 markings). At medium (1.1e8 states,
1.06e7 markings, 4.7e7 moves) the count took 50 s, one `live` took 102 s, and all properties had not ended after 1,949 s. Each `leads to` made several passes
over the whole graph, and dozens more where the line can switch back and forth in no time.

Times are processor seconds of one thread that drives the owners directly, without time locks or traces. The machine had three jobs for each core, and equal runs
differ by up to a third. They are single runs unless a range is given.

## Each change

| Change | Small, all properties | Medium |
|---|---|---|
| Before | 65 | first `live`: 102 |
| Cones, one pass in place of the search for avoiding paths, and atoms from the listed moves | 11.6 | |
| Targets first | 8.5; the passes for stays fall from 4.2 to 1.8 | first `live`: 59. Its pass falls from 73 to 39. A station's `leads to`: 15 to 45 |
| A memo of 2e6 preimages in place of 1.3e5, a first turn without a union, and fetching ahead while listing moves | | `live`'s pass: 39 to 28; stays: 34 to 17; listing: 18 to 10 |
| Markings numbered by a depth-first search | no change | 70 to 54 for six properties, side by side, with its cost of 5.5 |
| Proofs on modules | | nine `leads to` at 0.4 each, and 3.5 once |
| All so far, with the [home state](composing-properties.md) | | 155 |
| Sweeps without a call for each marking, `deadlock` as a sweep, constants in slices | 3.0 | **97** |
| Four owners: a marking waits up to 8 rounds for all its targets | 6.4 to 4.7, and 7.3 to 5.0 for steps alone | not run |

Whole commands, with JVM, compiler, checkpoints, time locks and traces, and `--method explore --threads 1`. All answers are equal.

| Small line | 0.4.0 | Now |
|---|---|---|
| No properties | 13.5 | 12.6 |
| Base | 83 | 15.7, 16.4 |
| A revision with 14 failing properties | 88 | 19.9, 20.4 |
| A revision with a longer watchdog | 99 | 23.2, 24.9 |

The medium base takes 221 s so, and 164 s without properties, run side by side. All 40 hold. Release 0.4.0 has no answer there to compare with, but the stations' times are
the same by proof and by pass. I have not looked into why the command without properties takes three times the bare count.

The one `leads to` of single lines of a night, three runs each in turn. Nothing was tuned on them but the patience of several owners.

| Line | Before | Now |
|---|---|---|
| Transfer, 2e7 states, counted in 1.6 s | 4.8 to 5.0 | 0.17 to 0.24 |
| Transfer in three modes | 0.42 to 0.51 | 0.12 to 0.20 |
| Safety, 1e6 states | 0.71 to 0.94 | 0.46 to 0.70 |
| Two small lines, where it is all warming up | 0.14 to 0.21 | 0.14 to 0.21 |

## No knots

The design closed idle switches within *knots* of markings, each sent to one owner, so that one pass finds the paths that never respond. That pass was
then the dearest, at 291 s. But where a property holds it is not needed. A path that waits for ever rests, or is trapped among switches, or takes ever more time, or takes steps for ever
in no time. The pass for the longest stays meets the first three, and idle switches do not disturb it, since they add no time. The last is ruled out on markings alone: no
cycle in no time has a transition with a lower bound. That needs no marking to move, and works on any number of owners.

It also rules out time locks, so those now need a pass on clocks only where the markings have such a cycle. I did not time that alone.

The old searches stay, within the cone, for properties that fail or have no limit.

## Proofs on modules

The slice follows from the flat model, and not from its instances: it takes in whatever changes a place that it has, and loses only guards. So it also suits
a station that shares events with its neighbours, until the budget ends it. The budget is a unit of work for each state of the graph.

The upper bound is cheap, and the work lay in making it exact. The owners draw 512 states from the configurations with the largest bound. A depth-first search
follows only edges that lose none of the bound. For the welder that finds the one way to take 15: wait 7 in the slow mode, open the door, and start the watchdog again.

At first the slice lost the guards on a mode's constant permits, so a door could open in any mode, and its property took a pass of 13 s.

In 1,500 seeds of `WatchedStations`, 1,176 times were proved so and 2,303 searched, and all equal the listed graph's.

Bounds are not stored under the modules' fingerprint: to find one costs less than the sweep that selects the trigger.

## What failed

- **Giving up by turns alone.** The first version let the pass for stays run for 64 turns a marking. Two properties that fail by an endless loop then took 200 s,
  where they had taken 4.6. Even two turns took 8.7 s: one depth-first sweep makes times of great variety, and the sets stop being shared. It now gives up at the
  property's own limit, and is not tried without one: 2.1 to 2.6 s. On four owners they take 8.4 s. All seeded tests had passed, since none asserts a speed.
- **Removing the numbering.** On one `live` and one `leads to` it seemed to gain nothing, so I took it out. Side by side, with the home state, it gained 22%, and came back.
- **More patience.** 30 or 100 rounds gain no more than 8, and add rounds. On the night's lines patience gains nothing, and adds up to 80% to the rounds.
- **Going forwards for a short bound** was not built. The short bounds were the stations', which need no pass now.

## The profile now, and what is next

Medium, 97 s against a count of 52 s: the search for a home 21, listing and numbering the moves 16, the ten passes for stays 16, selecting by formulas 11,
`deadlock` and `AX` 8, passes without clocks 11, three guarded `EU` 5.5, the rest 9.

A pass costs 0.45 µs a move, and the count 1.1. About half is preimages that the memo lacks, and half of that is interning them. I reckon that a move which the memo answers needs three
reads from memory, at 0.1 µs each unless they overlap. So a pass is within a factor of two of what it can be without batches.

1. Fetch ahead in a pass, as the count does: take 256 markings whose targets are done, and intern their preimages together. That could halve the passes.
2. Spare the search for a home, as composition does by running states together.
3. Test a formula once for each configuration in which it is constant. Most here name only modes.
4. Prove local properties on their modules, with a witness for each configuration. They take a pass now, though they are the natural way to write a station's.
5. A true order for several owners. They need about 1.6 times the processor time of one.
6. A trace still searches the whole graph back to the start, once for each failing property. One forward tree could serve all.
