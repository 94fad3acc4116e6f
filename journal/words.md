# Words beside the diagrams

## Problem

Diagrams are cheap only while a marking's states arrive together. On 16 threads a scanned controller gained 3.6 times and a transfer line 4.8 ([one table](shared-tables.md)), and on
64 machines the controller stayed on one. A C++ prototype held states as *words*, whose work hardly depends on the order, and took 2 to 5 s for such lines on 64 machines. The aim was 7 s.

Figures of one thread are its processor seconds, on a 32-core machine at a load of about 50. All are single runs unless a range is given. Every finished count was exact.

## What words cost

| One thread | Diagrams, s and MB | First words, s | Words, s and MB | Turning them into diagrams, s |
|---|---|---|---|---|
| Controller, 6.4e8 states | 86; 229 | 93 | 51; 1,467 | 26 |
| Safety cells, 2.1e8 | 45; 177 | 138 | 51; 2,418 | 30 |
| Transfer, 1.3e9 | 39; 261 | 123 | 107; 5,270 | 83 |
| Vehicles, the first 1.6e8 | about 11 | | 26; 2,569 | |
| Pallets, the first 1.8e8 | about 6 | | 25; 2,929 | |

The prototype took 46 s for the safety cells under the same load. Between the two columns of words lie these changes. Only the first was timed alone.

| Change | Why |
|---|---|
| Only a move that starts or ends a clock of over 4 units adds to the depth | A scan's ticks then fill a word before it goes on. `plc_8` took 5.2 s and 1.0e6 visits, for 9.9 s and 3.1e6. Counting only starts gave 2.4e6 visits. |
| Equal timings and actions are one object, and moves with one action share its image | A fifth of the safety cells' time went into cache misses on them |
| Letters are appended to trays, and free blocks are listed on the heap | Two cache misses a letter |
| Equal words are joined after the table, not before | 1.7e8 words for 6.3e8 |
| A loop of its own for keys of one long (`QuickImages`) | |

The prototype refused concurrent firing, timed forced transitions, long timers and many clocks. Here a key has any number of longs, and a word whose states wait for different reasons is taken apart.
Furnace lines live on those slow paths, at 180 ns a state where diagrams take 25.

## On many cores

The question for 64 one-core machines was whether the product reaches 7 s, how much goes before the search has turned, and where the bound for turning lies. Threads cannot tell, since messages decide it.
These are whole commands of `check --no-reuse`, with checkpoints and traces, on one warm cluster. The job itself took 1 to 1.5 s less.

| Seconds | Transfer | Safety | Controller | `plc 9`, seed 2 | Vehicles |
|---|---|---|---|---|---|
| Diagrams, whose group grows by itself | 21.4 | 29.0 | a quarter after 20 s, on one core | 19.2 | 24.6 |
| Words | 13.2 | 10.2 | 16.4, 15.9 | 11.0 | 23.8 |
| Without scouts, lending and a core for the paths | 12.9 | 12.3 | a fifth after 33 s | | |
| Messages four times as often, and scouts from the start | | | 22.7 | 12.7 | |
| A node killed after 13 s | | | 21.0 | | |

The cluster's first job, a transfer line, took 16.3 s by its own clock and began 41 s after the command, probably while that made its start-up cache on one core.

So **7 s is missed**. Of the transfer line's 13.2 s, 1.1 are the client's, 1.5 pass before the turn, 2 in two moves and a checkpoint, and 1.5 in the thin start and end. At full speed the owners do 2e8 states a second, with 30% of their time
in batches. That alone is 6.5 s. The controller's owners search for a fifth of their time. They wait 2 s for the first seeds, and the frontier narrows again once the scouts have spent their steps.

Afterwards, and not timed on machines: owners of words are no longer balanced in their first 15 s, and vehicles stay with diagrams, which took a third of the work.
Lending gained nothing on these even machines. It was not tried beside a slow one.

On 16 threads of a quiet machine, with words forced where the trial would not choose them:

| Seconds | Transfer | Safety | Controller |
|---|---|---|---|
| A team on diagrams | about 9, on another day | 8.0, 10.0 | about 26, on another day |
| Words | 15.6 | 17.5 to 22.9, of which 7.5 for the trace | 14.7 |
| With scouts from the start | | | 13.8 |
| That, and owners that never sleep | | | 13.3 |
| In rounds | | | over 21 |

A unit of work then takes 85 to 100 ns, against 45 to 55 on one thread. The one checkpoint holds all owners for 0.5 to 1.9 s.

## Choosing

| Option | Verdict |
|---|---|
| By the line's history | Not built. A new line has none, and a trial costs under 0.2 s. History could veto words that will not fit. |
| By what a state has cost the diagrams | Too little: 1 to 1.3 units for vehicles, furnaces and controllers alike, where words cost 2.5, 1.7 and 1 times that |
| By the clock | Cold compilers and other tasks would decide |
| **By a trial of 1.3e6 units of work** | A state costs words about the same throughout: the first 2.6e5 were within a factor of 1.5 of the mean on all five lines |
| Converting in place, in either direction | Not built. It costs half as much as the words' search, and starting again needed no new message. |

The rule compares all the work so far, not the recent rate. So a late turn happens only if words would catch up quickly.
One core turns only at a third, since a night that is short of processors or memory is better off with diagrams. If words fill the memory, their time is lost: about 25 s for each gigabyte that a thread has.

## What they replace

- **The search of [thin sets](thin-sets.md) is gone.** A chain costs words 1.0 µs a state, where that search took 0.5, since each state passes through stages that are made for batches. In whole checks beside 0.4.0, four such chains took 1.2 to 1.3 times
  the processor time, and one event that drives 20 timed valves 1.5 times (2.3 times in a later comparison with the commit before words; its steps are worked out anew for each state, at 12 µs). All 59 models of that comparison took 1.1 times.
- **The untimed engine stays**, and with it `states.encoding.part`. An untimed state is a marking with one word, and so pays for a record, a table and a tray. The first 4e6 states of a line of eight stations took 3,900 ns and 237 bytes each,
  against 130 ns and 7.6 bytes. That is without the home rule, which made it over four times slower still. It is so far from 1.3 times that it was not tried on several nodes.
- `states.numbered` serves the export, and has nothing to do with thin sets.

## What failed

- **A scout on words.** In a model with virtual time, scouts of 0.3 µs a step gave the controller 5.3 s on 16 owners and 2.6 s on 64. At the real 2 to 3 µs it was 7.8 and 7.3 s. Expanding eight words at a time took 1.0 µs for 1.4,
  and met 1.7 times the markings. But on 16 owners its seeds were worth nothing (8.3 s, and 7.5 s with none), so it was never committed.
- I took the number of markings that a scout meets for a measure of how far it gets.
- I expected words to win for safety cells on 16 threads, as the prototype did. They start 1.3 s late, do 1.8 times the team's work, and write a checkpoint many times as large.
- A new simulated run failed because it demanded exactly one owner's limit on disk. Such runs now demand at most seven eighths of it.

## The profile, and what is next

One thread on a transfer line: about 40% finding images, 12% joining them, 18% tables, 6% new pages. The rest is flat. [A later entry](words-in-groups.md) says what came of this list.

1. Faster scouts, with more steps. A cache of each marking's moves might give 0.2 µs a step, and they could start during the trial.
2. Cheaper checkpoints: only the words that are new since the last. The second comes as soon as the first, whatever that cost.
3. Shorter letters. A transfer line sends 4.6 to 5.9 GB, at 8 or 9 bytes a word, of which the mask mostly needs one.
4. Go back to diagrams through a checkpoint of sets. One core could then turn at two thirds, and controllers would cost a night 40% less.
5. Keep the last marking's moves for chains, and the steps that depend on a set's guards.

## Could zones replace them?

Words would go if zones made the giants no slower on 1, 16 and 128 cores. **They do not, so words stay.** These are wall seconds of `check --no-reuse` on separate machines of 8 cores, in single runs. The runs on one thread ran three at a time.
"Chosen" is `--method explore`, which takes diagrams and may turn to words.

| | One thread: chosen | Words | Zones | 8 threads: chosen | Words | Zones |
|---|---|---|---|---|---|---|
| Transfer | 50 | 118 | 93 | 13 | 27 | 17 |
| Vehicles | 88 | Over 240 | 103 | 21 | Over 90 | 20 |
| Pallets | 231 | Over 240 | Over 240 | 23 | Over 90 | 77 |
| Safety cells | 85 | 100 | Over 240 | 27 | 26 | 68 |
| Controller | 72 | 51 | Over 240 | 15 | 18 | 88 |

Words are chosen only for the controller and, on many machines, for safety cells and transfer lines. For the controller and the safety cells, zones are 2.5 to 6 times slower than that choice, which is the one that 0.6.0 makes. Sixteen threads and 128 machines were not tried.

The question for many machines: does owning markings by a *key*, a place invariant of the frequent steps, make up for that? A trial hashed each group of markings by such a key, which a scout had chosen beforehand. Each cell has the seconds, the busy seconds and the MB sent, on 32 one-core machines.
An asterisk marks a run that was restarted for a slow machine.

| | Without the key | With it, in rounds | With it, running freely |
|---|---|---|---|
| Vehicles, zones | 39*; 363; 634 | 29; 476; 918 | 23; 579; 1,579 |
| Transfer, zones | 28; 226; 356 | 38*; 396; 526 | Over 45; over 940 |
| Pallets, zones: the zones found in about 50 s, of 1.1e8 | 5.1e7* | 3.6e7 | 6.6e7 |
| Vehicles, words | 47; 1,122; 7,103 | | 39; 733; 3,104 |

On zones the key *raises* the work and the bytes, as it did on diagrams. Markings with the same clocks share their sets and images, and the key parts them. It shortens the vehicles only by ending the waits for rounds, at 1.6 times the work.
It saves words a third of their work, but words are not chosen for vehicles. So the key was not built.
