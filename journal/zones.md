# Zones for timers in milliseconds

## The problem

A diagram has an entry for each value that a clock takes beside another running clock, so its cost grows with the unit. In 0.6.0 a robot, an oven and a saw in
milliseconds were counted in 28 s, and both `leads to` were undecided after 498 s. Rounding to tenths passes real races. A C++ prototype, written by a model,
showed that unions of zones count such lines at a cost that does not depend on the unit. This entry is about making those a part of the one search.

Unless a figure says "quiet", it is processor time on a machine with twice as many busy threads as cores, from a single run. Those vary by a third.

## Where the interface is

`ClockSets` is the store, and `SetKind` is what time and moves do to one set. Memos, owners, rounds, checkpoints, the disk and all backward passes lie above both, and
did not change. On two lines in tenths the cut cost 2% or less: 10.3 and 13.8 s before, 10.5 and 14.0 s after (means of two runs).

- **A set weighs its zones.** The search compares counts to check checkpoints and moves of shards. Counting states is dear for zones, but their number is cheap and survives being written.
  States and edges are counted once, at the end. So the progress and `--max-states` see zones.
- **Clocks that are 0 have no row,** as in the diagrams' layouts. During a wait they equal the wait, so one row serves for both, and for counting edges, and for stepping back.
- **Cells are longs.** Ints would halve the memory, but timers reach 2^31 and stays 2^32.
- **A stored zone is an array of its own,** and a set lists those. A set that gains a zone then shares the others with its earlier version.
- **The time of a timed set is a row that runs like a clock.** It holds the negative for longest stays. For shortest stays it holds what is left, and the two cannot be mixed.

## What users see of zones

Counting during the search would add a quarter to each checkpoint, and an estimate from samples would swing, since a few markings hold most states. So the progress names zones as zones.
The scheduler sizes groups by the same number, which therefore keeps its meaning and has `zones` beside it. `resumed_states` is the checkpoint's share of the zones, times the count.
A `--max-states` below the default is a script's guard on size, and is held against the count. One above it was given to lift the limit, and must not end a check that the default allows.

## Adding a zone

| Change | Gain |
|---|---|
| A tree over unions of more than 40 zones, whose versions share nodes | The scan for neighbours fell from 61% to 24% of a PLC line's time. |
| Listing a tree's zones only on demand | That was 9% of the same line. |
| Comparing with the transpose in one loop without branches | The search of a press line fell from about 33 s to 25 s. |

I had guessed that leaving a comparison early would win. It was wrong by a factor of three, since the compiler vectorises the plain loop and the exit is mispredicted.

| Nanoseconds for one test, with 4, 6 and 8 rows | |
|---|---|
| Early exit | 33, 50, 82 |
| One loop over longs (chosen) | 15, 17, 25 |
| The same over ints | 13, 16, 23 |
| Vector API, longs; ints | 11, 17, 20; 11, 13, 14 |

That test is now about 12% of a search, so the Vector API could gain at most 5%. It is an incubator module, which prints a warning at each start. We left it out.
The roofline of an addition is therefore not arithmetic. It takes about 4 microseconds, spread over a dozen loops, none of which has more than an eighth.

These gained nothing beyond the noise, on a press line with 6.5 million additions:

| Tried | Search, against 25 s (or 18 s for the last three) |
|---|---|
| Merging the moments before the moves | 26 s |
| Inclusion without branches | 26 s |
| Only pairs in images | 25 s |
| Only pairs, or only inclusion, in images and pending sets | Over 1.2 times as long, with 1.45 times the expansions |
| Finding neighbours before inclusion | 18 s |
| Two corners before the test of cover | 18 s |
| Giving that test 10 cuts in place of 30 | 18 s |

Merging images and pending sets halves the expansions beside the prototype, which adds straight to the visited set: 565,000 against 1,151,000. It costs about what it saves.
Under the same load the prototype took 23 s for search and count, and we take 31 s.

### A second try

Counters on each caller showed where the 6.5 million additions of the press line come from: 3.1 million from images, 1.2 from fitting a set to a finer layout, 1.0 from pending sets and 1.1 from visited ones.
They cause 10.5 million tests of a hull, of which 7% succeed. The variants of a row ran at the same time, so their load was the same.

| Tried alone; seconds of search | Press | Safety cells | Transfer | Modes, small | Kept |
|---|---|---|---|---|---|
| Before | 20.4 | 9.7 | 3.7 | 4.1 | |
| No merging when a set is fitted | 20.5 | 9.2 | 3.8 | 3.9 | Yes. Only 0.5% of those additions had merged. |
| Besides, only inclusion in pending sets | 19.3 | 8.2 | 3.5 | 3.8 | No: up to 6% more zones, and the factory's count rose from 4.4 to 6.2 s. |
| Besides, only pairs in images | 22.2 | 9.7 | 3.4 | | No: twice the zones on the press line. |
| Vectors of 256 bits; no alignment loop; no vectors at all, against 20.8 | 20.2; 20.5; 24.5 | | | | No |

So all that vectors give today is 15%, and doubling their width gives nothing. Ints would double the lanes in the same way. Their gain would be memory, at the price of a second copy of the algebra for timers past 2^29.
Interning is 3 to 8% of a search, which bounds what interning single zones could save in time.

### The order for a scan

A PLC line expanded 35 zones for each that it kept, and 96% of the additions to its visited sets were news. Each idle scan widens a zone a little, and sends that sliver on through all later markings.
A small search with exchangeable orders showed what helps:

| Order; thousands of zones expanded | PLC line of 32,000 markings | Transfer | Safety cells |
|---|---|---|---|
| Rounds with admission, as in the product | 2,880 | 296 | 324 |
| Oldest marking first | 3,530 | | |
| Markings in which no time passes first | About the same, on a larger one | 557 | Over 608 |
| Those first, and then the marking that they lead back to | 708 | 558 | Over 624 |
| The same, in a topological order from an earlier search | 689 | | |

Taking instant markings first breaks up the rounds, in which interleavings meet. So `IdleTurns` keeps the rounds, and follows only the transitions of a short free loop, inside one visit and without storing the markings between.
That needs no message and no lock. The PLC line fell from 16.4 to 6.4 s, and three cylinders beside a scan of 10 to 11 from 2.1 to 1.2 s. Lines without such a loop do as before.
It lost where turns cannot merge: an exact scan reached 2.4 million zones in 20 s, against 3.2 million in 14 s. Diagrams lost about a third. Both are left out.

### Several owners

Owners admitted new markings once the repeated work had halved, and at once while that was under three times the first work. Both rules were tuned on diagrams.
Eight owners were driven in rounds on one thread, so that these counts are exact. Zones now wait until a round's repeated work is a tenth of the last admission's.

| Millions of units: in all, and on the busiest owner of each round; rounds | As for diagrams | Waiting for a tenth |
|---|---|---|
| Modes, small | 38, 5; 66 | 26, 4; 187 |
| Modes, medium, for each 3 million zones at its start | 333, 46; 42 | 275, 39; 87 |
| Transfer line | 164, 36; 255 | 89, 20; 347 |
| Safety cells | 225, 75; 305 | 213, 62; 333 |
| PLC line | 396, 276; 7,963 | 426, 296; 8,070 |

The PLC line has most of its work in a few groups of shards, and so gains nothing from further owners.

### Counting

The terms of a count multiply with the bounds that bind each row when it is summed. Summing the least bound row first cut the press line's steps from 28 to 16 million, and its count from 5.3 to 3.7 s.
Letting row 0 take part gained 5% more steps, and factoring out rows that hang on one other 2%. Neither was kept.

## Two mistakes

- A fresh zone has grown over known states. The search for a path took each fresh state to have a predecessor among the latest arrivals, and failed on one line in 26. It now expands what arrived.
- Fitting a hull to a finer layout can cut it in two. Taking the hull of those first made an offer look known that was not. A test against the exact search found it.

## Choosing

The choice reads only the nets. Of about 60 lines in tenths, all but a furnace have a median timer of at most 140 and a median window of at most 19. The furnace costs the same either way.
Lines in milliseconds have a median timer of 200 or more, even with tolerances of 0.2%. The smallest line of modes stayed below that, so a median window of 50 counts too.

An exact loop cuts zones by its period. With a scan of 10, zones and diagrams took 7 and 7 s, 18 and 16 s, and over 33 and 9 s. With a scan of 100 they were equal. So a period under 25 stays on diagrams.
That now holds only for a loop that is no [scan cycle](exact-scans.md). Products were first put off, since the prototype's steps back on them were too slow to judge what they counted.

At first, an automatic check of a line that takes 8 s was not counted in 60 s. The race between methods compared composition's states with the search's zones, and gave composition the lead.
Beside zones, composition now shows only its first state, and gets its usual small share.
Showing none at all was a mistake, which a model found by timing 0.6.0 against this release. The race takes the time before the first state for preparation, and grants 0.8 s for it.
In that time one timer of 60 s was composed whole, which earned five times as long to count its edges: 13 s of processor time, where 0.6.0 took 8 s. It now takes 6 s, and two small lines in milliseconds take about 1 s less. A line with 19 modes is unchanged.
A net of 18,020 states and 29 million edges fell from 8.1 to 8.5 s to 3.3 to 3.7 s, as on 0.6.0 (three runs each, one thread of a busy machine).
The states may still be found in time, and then the loss returns: the same controller, read from its IEC 61499 file, took 4.0 s in one run and 8.1 s in the next.
Hiding that all states are known until the edges are counted should end that. It was not tried, since it would cost the tasks that composition wins.

The choice also lost a count that 0.6.0 had. One mode ran three exact loops of about 1,000 units for 1.3e8 units, and the next had six windows of 60, which asked for zones. Each state of the first mode was a zone
of its own, all in one marking, which the disk cannot split, so 128 MiB ran out. Such a search now starts again with diagrams, which may turn to words.
That alone was not enough: at its next lack of memory the search went back to a checkpoint of zones. It now leaves those behind, and takes each last resort once. Two other remedies were not built. To keep such a task on diagrams from the start
would ruin any line with two blinking lamps in a stopped mode. To fall back after every lack of memory would hold up the verdicts of large lines, for which diagrams are hopeless.

### A turn at run time

The two wrong choices are not alike. Where zones were wrong, on three exact scans, they took 2 to 6 times as long. Where diagrams were wrong, they never ended: one exact loop that is never entered
kept a line of 0.3 s on diagrams, which held 1.4 GB after 9 s. So only the turn to zones is built. `ZoneTrial` searches with zones on a sixteenth of the search's work, for at most about a second, and counts its states.
Both kinds admit markings in the same order, so more states for less work mean a real lead. Three things were wrong at first:

- The trial went by the work that the search reports. But diagrams may spend minutes and gigabytes on one marking, and report nothing. Silence now counts as work.
  A search that is only held up would then lose to any trial, so zones must also hold 300 states for each unit of work. Lines with windows of a few dozen units reach 30.
- Composition showed billions of states and starved the search before it could turn. It now shows only its first state beside any long timers. On an exact scan it had taken 19 s of processor time, where diagrams search for 1 s.
- A watchdog of 2,000,000 units, with no window at all, paid 2 to 6 s for a trial that could not win. Such tasks get none.

## Properties

- Asking for "one more wait above 0" takes one unit off a running timer in each round. `EndlessSwitching` asks for a stay whose length doubles. A job of 6,000,000 units fell from 44 s to 5 s, of which 4 are the start.
  Under `fair`, `Cycles` still goes by its counters.
- Bisecting a time asked each marking for the states that last so long, again and again. That was 29% of the medium factory line, and now has a memo.
- That still took 31% of the line, since each of 13 configurations bisected anew, from 0. Most have the same time as an earlier one, which two tests confirm. All sweeps fell from 46% to 12%, and the check from 68 to 48 s.
- I guessed that a search for paths suffers from the many pieces of the states that are left. A pass that kept whole zones open, and a growing union of those found, took the same time on two lines, and was dropped.
- A trace bisected each clock to find each earlier state, by going forwards. One step back from the later state replaces that. With 40 traces of 1,300 steps, it fell from 21% to 15% of the check.
- A step back compared each zone of the source with each of the target. It now searches the target's tree: a scan of 100 beside two long strokes fell from 46 s to 14 s.
- The budget of a proof on modules was four times the count of states, which is always the maximum in milliseconds. It now takes a zone for 200 states. It takes a fifth of a line of modes, but a tenth of that budget was no faster there, or on two other lines.

## Figures

Quiet machine with 32 virtual cores, wall seconds with start-up, `--method zones --no-reuse`, single runs. The runs on one thread were made 13 at a time. The targets were 1.5 times the prototype's time on another machine, plus 3 s.

| Model in milliseconds | One thread | Target | 16 threads |
|---|---|---|---|
| Two stations, with properties | 3.6 | 5 | |
| Factory, small; medium, with properties | 9.8; 67 | 10; 120 | |
| Modes, tiny; small, with properties | 6.2; 19 | 4; 90 | |
| Transfer line; safety cells, with properties | 12; 26 | 19; 64 | |
| Press line with properties | Over 100 | 270 | |
| Transfer line, count alone | 8.5 | 6 | |
| Press line, count alone; in a unit 100 times finer | 31.9; 32.4 | 22 | 4.4 |
| PLC line, count alone | Over 100 | 61 | 24 |
| Transfer line of four stations, 4.9e18 states | | 230 | 20, for 286 of processor time |
| Modes, medium, 1.1e7 markings | | 670 | 64 on 30 threads, for 1,150 |

### After the second try

The same machine and options, with at most five checks at a time. A range is of three runs.

| Model | Before | After | Target | What limits it |
|---|---|---|---|---|
| Factory, small; medium | 9.8; 67 | 5.0–7.3; 42 | 10; 120 | |
| Transfer line of four stations | | 156 | 230 | |
| Modes, tiny | 6.2 | 4.2–5.2 | 4 | The compilers take two thirds of its processor time, and search and count a tenth. |
| Transfer line, count alone | 8.5 | 5.6–7.8 | 6 | Probably the same: its processor time is twice the wall time. |
| Press line, count alone | 31.9 | 23–33 | 22 | The prototype takes 23 s here, under load, and took 13 s where the target was set. |
| PLC line, count alone | Over 100 | 95 | 61 | The prototype takes 77 s here, under load, and took 39 s there. |

Part of the gain on short checks is probably the quieter machine, and part that the start cache now holds the classes of zones and of backward passes. Those two were not measured apart.
The PLC line gained little from `IdleTurns`, probably since most of its markings count scans and so have no idle turn. It still expands about ten zones for each that it keeps.

One small model ended on neither kind: two free cycles of about 40 units beside two ovens of 6,000 and 9,000. It has only a few thousand zones, but each cycle widens them a little, and nearly every offer is news.
Ten times the cuts, idle turns, and dropping each zone that its neighbours cover all left it unfinished after 20 s.

**Threads.** Sixteen gain 6.2 times on the transfer line and 7.5 on the PLC line, against a target of 10. They do no more work than one: 69 against 77 million units on a smaller transfer line.
The machine itself allows 10.7, since sixteen separate checks of the press line took 34.5 s each, and one alone 23.1 s. The rest, a factor of 1.4 to 1.7, lies in the start, in collections and in waits, which were not measured apart.

**TChecker** is in the manual's table. A new process gains only 1.3 to 5 times where TChecker takes 13 to 20 s. On such a plant the search took 1.0 s of 6.3, and the compilers 4.1.
It was built with its default, checked zones. The translation knows no `anytime`, no interval on a forced transition and not every `keep`, so the safety cells and presses are missing.

**The full line of modes was not run.** The question was how many machines count it in 10 minutes. From small to medium, the zones grow 92 times and the time 106 times. In tenths, the next step is as large.
The medium line took 490 s and 5.4 GB on one thread. Ten nodes on a machine with three times as many busy threads as cores gave the same count in 408 s, through two changes of the leader, for 2,660 s of processor time and 10 GB.
That includes their warming up and the proofs, and came before owners waited longer. So the full line needs about 15 core-hours alone, 50 to 80 when spread, and 1 TB: 300 to 500 machines of one core. That was more than this test could have.

## How it was checked

The seeded tests hold zones to the interpreter, forwards and backwards, on several owners, on disk and under simulated faults. The oracle agreed on 1,000 random models, and on 440 with timers up to 2^31.
The factory's small line gave the same counts on four nodes, one of which was killed. No run used separate machines.

## A second look

Another model, which had not written the zones, tried to get wrong answers from them. The oracle lists states, so its long timers have narrow windows. These comparisons are for wide ones.

| Compared | Result |
|---|---|
| 600 models and texts with the oracle, with modes, `unless` and clocks that are kept place by place | All agree |
| 150 random models with timers 4 times as long and wide windows; 195 such texts. Zones against diagrams | All counts, verdicts, times and warnings agree |
| 330 random models with every time multiplied by 1,000, and by 300,000,000 | All verdicts agree and all times scale, but for the one below |
| 100 of those, after a check without properties had kept the graph (73 explored nothing), against a new search | All agree |
| 602 of the traces, replayed | Every step is an edge. 16 claims about all paths had too many states to confirm. |
| 1.5e11 states in 1 GiB, 6 MiB and 2 MiB | The same counts, verdicts and times |
| 1.5e12 states on three nodes, and again with one killed and a checkpoint resumed | The same counts, verdicts and times |
| 297 further models with timers up to 2^31, with the oracle | All agree |
| 5.7e29 states and 9.0e38 edges, alone and on three nodes | The same digits in the report, JSON, `status` and the stored result |

Scaling is a cheap oracle: no list of states is needed to see that a verdict has changed with the unit. It found **a wrong pass, which 0.6.0 has too.**
`BoundedWaits` takes a search for longest stays that ends as proof that all waits end. But times stop growing at 2^32, and `StayPass` looks at its limit only every 16th turn.
A cycle of 1,500,000,000 units was at that ceiling after three turns. The `leads to` with a bound still failed, with "4294967294 or more", but a local one with the same sides and no bound shared its search, and passed.
A search whose times were cut now proves nothing. That raised `JudgingRules`.

Smaller faults:

- An export of 1.7e10 states and 2.6e19 edges passed `--max-states`, and ran out of memory on diagrams. More than 1e13 edges are now refused at once.
- The rate in the progress line overflowed, and was negative.
- Some tests of diagrams had come to run zones, since their timers are long. They now name their method. Another model read that change, and finds them as strict: each keeps its input and assertion, and most have a twin on zones.

Two lines in tenths had seemed slower than in 0.6.0. Run alternately, twice each, they took 12.4 and 12.4 s against 11.8 and 11.3 s, and 11.8 and 12.1 s against 10.9 and 12.0 s. Neither uses zones.
The web page was read, but not tried in a browser.

## A third look

A further model tested the idle turns, the turn at run time and the shorter bisection. It found no wrong answer.

| Compared | Result |
|---|---|
| 398 scanned presses with the oracle: watchdogs that a scan restarts, switches in the middle of a scan, `fair` and `rare` on it | All agree, with 3,576 longest and shortest times |
| 120 of those with timers six times as long, against diagrams; 60 on three threads, and 40 spread over two nodes | All agree |
| 157 of their traces | All replay |
| 535 random models with timers up to 2^31, with the oracle | All agree |
| 909 simulated searches that turn to zones under faults, 148 of them more than once, some on disk | All right. The simulation had never turned, and now does in `TurnToZonesTest`. |
| The short audit on four nodes, with zones for each job that names no other method | No breach. One revision in 14 now asks for zones. The full audit was not run. |
| Four conditions of the idle turns and of the bisection, broken on purpose | The tests catch each |

**A kept graph had no turn.** A line of 1.2e11 states that took 14 s did not end in 60 s with `--keep-graph`, since a graph of zones was sought only where the nets speak for zones.
It is now also sought where a search may have turned. An export of that line is refused with its size for the same reason.

`ZoneCostTest` held two limits by counted work, of which the first is [gone](exact-scans.md). With strokes of 100, 1,000 and 10,000, a scan of 10 to 11 took 0.03, 0.27 and 2.5 million units, and an exact one 0.02, 2.2 and over 20.
Two free cycles beside ovens of 60, 600 and 6,000 take 1.7, 13 and over 20.

The watchdog of 2,000,000 units still costs more than in 0.6.0: 16.6, 19.1 and 20.5 s of processor time, against 14.4, 14.3 and 14.7 s, run alternately. Exploring and composing alone are each a fifth to a third slower, in single runs. The cause was not found.

## A third try at speed

Work is counted in millions of units, which the load of the machine does not change.

**The order for a scan, again.** A set that stays in its group of shards joins the present round, and a group is a hash of the marked timed places. So each scan took two rounds, and sent a thin set on to all later markings meanwhile.
Products needed the markings of one scan in one group, and the same turned out to help a scan with a tolerance. The hash now leaves out the places of the shortest free loop, where timers are long.

| Tried alone | PLC line of 81,000 zones | PLC line of 750,000 | Transfer | Safety cells | Kept |
|---|---|---|---|---|---|
| Before | 93 | | 76 | 282 | |
| The scan's places left out of the hash | 25 | About 900 | | | Yes. Five other lines changed by 5% or less. |
| Admitting an eighth of the new markings at a time | 65 | 827, with the row above | 80 | 248 | No: rounds get two to three times narrower, which threads need. |
| Admitting every 20 rounds, and not only at rest | Over 339 | | | | No |

**Plans.** The medium factory line holds 790 MB for 300,000 zones. A histogram of the heap showed 642,000 actions, 331,000 layouts and 73,000 timings. Each mode has its own stops, so few are shared.
They are now forgotten in a collection when memory is short. With 600 MiB the search had run out of memory and gone to disk. It now ends in memory, in 12.2 s against 10.3, and counts in 9.6 s against 3.3.
Making them still takes a quarter of that search. The line meets its target threefold, so that was left.

## Two questions for borrowed machines

They took 10 core-hours together.

### What do the prototype and the threads take on the hardware on which we miss our targets?

One machine of 32 virtual cores, with at most eight checks at a time. Our wall seconds include the start and the traces, which the prototype lacks. The targets were 1.5 times the prototype, plus 3 s, on a machine where it was up to 1.7 times as fast.

| Count alone, one thread | Target | Prototype here | So the target here | Reachline |
|---|---|---|---|---|
| PLC line | 61 | 67.5 | 104 | 65.6, where it was 95 |
| Press line | 22 | 20.0 and 20.8 | 33 | 30.0, 33.7 and 35.8 |
| Transfer line | 6 | 2.2 and 2.4 | 6.5 | 7.6, 8.4 and 10.1 |
| Modes, tiny, with properties | 4 | | | 4.8, 6.3 and 6.6 |

The two short ones are bound by the start. They take 14 to 15 s of processor time, of which search and count are at most 5 on the transfer line. The rest is compilers and loading, and the smallest scanned model takes 1.9 s.
The press line does 400 million units of work at 50 ns, and no loop has more than an eighth of that.

**Threads.** The transfer line of four stations took 22.0 s on 16 threads, for 290 s of processor time. On one it had taken 156 s, and here it passed a limit of 150 s, so the gain is at least 6.9.
The machine allows 10.7, which would be 14.6 s. Collections stop all threads for 0.9 s and the start takes 2 s, so the limit for a search of this length is 17.5 s, or a gain of 8.9. The other 4.5 s were not traced. They include the first, narrow rounds and the compilers.

**All 206 models,** automatic method, with properties and traces, one thread each and 22 at a time: 201 are counted within 60 s, the median in 5.7 s. No count, verdict or time differs from the expected one.
One of those, a press line, had properties left open at the limit. The five without a count:

| Model | Counted in |
|---|---|
| The PLC line above | 66 s |
| Transfer line of four stations | 156 s, or 22 s on 16 threads |
| Modes, medium | 490 s, or 59 s on separate machines |
| Four safety cells | Not run to its end. The prototype takes 1,061 s. |
| Transfer line with a tolerance of 1% | Not run to its end. The prototype takes 26 s. |

A night of 26 tiny lines in milliseconds took 21 s. Hiding that a composition knows all its states did not change that, though it saved a quarter of the processor time in one run. It was left out.

**Slow widening** gained from the new hash too. Two free cycles beside ovens of 60, 600 and 6,000 now take 1, 2 and 133 million units. The last had not ended after 557 million, and now takes 2.6 s. With ovens of 60,000 it has not ended after 2,000 million.
Only one cycle's turns are finished within a round, and the other's still widen the zones a turn at a time. To skip those, a guess would have to be checked over all the markings that both cycles pass.

### What does a spread zone cost where nothing else runs, and how fast does the full line of modes grow?

Sixteen machines of 4 cores and three of 1, not warmed up. Two of the large ones became members of the catalog and stayed idle.

| | Zones | Seconds | Processor seconds | For each zone |
|---|---|---|---|---|
| Medium, counted, with the expected states and edges | 44 million | 59 | 1,172 | 26 microseconds |
| The same on one thread, earlier and elsewhere | 44 million | 490 | 490 | 11 |
| Full, stopped at a limit | 227 million | 170 | 5,037 | 22, without the count |

So a spread zone costs 2.4 times a local one, and not 3 to 4, and the same as on 30 threads of one machine (1,150 s). I had suspected lost memos and repeats. On one worker, the samples were 32% search, 22% count, 19% mail and 11% steps back for time locks.
Beside those, its compilers and collectors took 27% of its processor time. No part is large enough to close the gap below.

The full line grew by a steady 1.4 million zones a second, and held about 560 bytes for each. If it has 92 times the medium line's zones, as that has of the small one's, it has 4 billion.
Its search then takes 48 minutes on these cores, and needs about 2 TB. Ten minutes would take at least 400 cores with no further loss, and 560 for the memory: about 90 core-hours, which was more than this test could have.

**A tiny net beside a timer of 1e9** had taken 4.8 s against the 2.5 s of 0.6.0. That was no cost of zones: [composition had the first turn](tenths-against-0.6.0.md). It now takes 2.9, 2.6 and 2.9 s against 2.6, 2.4 and 2.5, run alternately.

## The targets on a quiet machine

32 virtual cores, `--method zones --no-reuse`, wall seconds with start and traces, three runs each. The four longest lines ran eight checks at a time. Of the short ones, about the first two runs had the three medium factories beside them.
The counts equal the expected ones, where those exist.

| One thread | Target | Measured | The prototype here, and the target by its rule | What limits it |
|---|---|---|---|---|
| Two stations | 5 | 2.0, 1.6, 1.4 | | |
| Factory, small; medium | 10; 120 | 6.4, 5.7, 4.4; 51 to 52 | | |
| Modes, tiny | 4 | 4.8, 4.6, 3.4 | | Cold code: 12 to 14 s of processor time |
| Transfer line | 6 | 7.7, 7.8, 5.4 | 2.0 to 2.3; 6.2 | The same: 12 to 15 s |
| Press line | 22 | 31.4, 27.5, 26.5; alone once 23.2 | 16.0 to 17.5; 28.6 | This machine is slower than that of the target. |
| PLC line | 61 | 64.5, 62.5, 62.5 | 57.3; 89 | The same. The collector pauses it for 12 s, mostly to copy young objects. |
| Times 10,000 over times 100: transfer; press; PLC (one run) | 1.3 | 0.91; 1.09; 0.93 | | |

### Where sixteen threads lose

The transfer line of four stations takes 172, 175 and 176 s on one thread, and 21.5, 22.5 and 23.1 s on 16. That is **7.8 times,** and the target is 10. One thread had seven other checks beside it, so against a lone one the gain is nearer 7.

| Suspect | Measured |
|---|---|
| Waiting | 15 to 16 cores are busy from the third second until the last few. Taking work from the frontier has 0.5% of the samples. |
| Start, compilers and pauses | 1.2 s of a full team are lost in the first two seconds, and pauses take 0.8 s. The compilers have 1% of the samples. |
| The machine | Sixteen checks of the press line take 32 to 35 s each, and one alone 23.2 s. So it allows 11.1. Whether that is shared cores or memory cannot be seen from inside. |
| **Extra work** | The team adds 29.5 million zones for 21.5, tests 152 million hulls for 98, and those against 5.7 billion neighbours for 3.5 (one run each). |

The profiles agree. The count, whose work is the same on any number of threads, takes 1.17 times the processor time, and the search 1.71 times. So the team searches 1.46 times as much, and 11.1 over the 1.39 that this makes of the whole is 8.0.
An earlier look at a smaller line had found no extra work, and I had trusted it. The likely reason is that of [diagrams](eight-times-on-sixteen.md#what-is-left): a marking is expanded before the offers of the other fifteen threads have merged in it.
No small mend is in sight. On diagrams, [holding rounds back](a-teams-pauses.md#what-was-dropped) saved work but no time.

## A wrong count beside a scan that polls five timers

A model ran `MethodAgreementTest` on 6,000 seeds in place of 3,000, and seed 3,715 had 28 states with zones, for 25. Switching off one thing at a time led to the skipping of idle turns.
Where a step's guard falls into more than 16 cases, only those of the set at hand are worked out, and a bound that the whole set meets stays out of the guard. Such a step is right only for that set.
`IdleTurn` applied it to its guessed, later states, and so skipped past the moment at which a forced transition's timer runs out. That added states which cannot be reached, so counts were too high, and verdicts could be wrong.

It needs no rare model: a scan of 10 that polls five running timers had 691 states for 451. The scanned lines of the tests and of the second and third looks evidently polled fewer at once.
With zones, a guard now keeps all its bounds. The first remedy listed the cases for all clock values, which is right but exponential in the timers. Diagrams never skip, and keep their short guards.
The times above were taken before this change.
