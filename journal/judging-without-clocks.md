# Judging a line without its clocks

## The problem

Nobody had run the large lines of the night with properties. I built each family as the largest line beside one tiny line, so that it has exits, and logged every order to the owners.
Properties cost one to six counts, and two to four times the count's memory. A vehicle line of 1.3e8 states, counted in 0.9 GB, had no verdict in 2.5 GB. On four owners a safety line took
940 rounds to count and 4,900 to judge.

Figures are processor seconds of the whole process, with `--method explore --threads 1`, so they include about 2 s of compiling. The machine had one to five jobs for each core. They are single runs.

## Result

These lines are of a full night that I had not tuned on at first. The vehicles and the tightened controller then each led to a change.

| Line | States | Count | Properties before | Now | Peak MB: count, before, now |
|---|---|---|---|---|---|
| Vehicles | 9.5e8 | 11 | 74 | 8.7 | 214, 790, 330; also in 230, for 11 s |
| Transfer with a jam, with traces | 5.0e8 | 8.5 | 23 | 5.8 | 69, 200, 146 |
| Controller whose bound is too tight, with its trace | 1.6e8 | 20 | 33 | 6.0 | 117, 305, 117 |
| Pallets | 7.2e7 | 25 | 40 | 9.5 | 399, 846, 473 |
| Supervisor | 1.1e8 | 13 | 22 | 3.4 | 125, 229, 218 |

A line of three vehicles in eight modes has 4.7e7 markings, and is counted in 77 s and 1.4 GB. It is now judged in 2.3 GB, by polling, in 155 s. The pass for cycles in no time took 39 of those, before the structure was asked first.

The medium night of seed 7, by the default method, took 937 s against 171 without properties, in one run on a busy machine. That misses the aim by more than before. Only nine of its tasks were explored,
and progress mostly showed the properties of the pallet loop and the controller. One such revision takes 45 s composed and 19 s explored, so the choice of method must learn of this entry.

On an idle machine, 48aed045 and 35f55533 took turns three times on the medium bases of three untuned nights, explored on four threads. The commits also differ by other work. All verdicts and times were equal.
Most of these lines are small, so much of the processor time is compiling.

| Seconds, median (range) | Clock before | Now | Processor before | Now | Now without properties |
|---|---|---|---|---|---|
| Seed 13 | 17.2 (16.7 to 19.5) | 13.1 (12.4 to 13.9) | 67 | 55 | 42 |
| Seed 14, eight modes | 14.3 (14.0 to 17.0) | 12.0 (11.8 to 12.9) | 47 | 49 | 40 |
| Seed 15 | 13.2 (13.1 to 14.5) | 9.4 (9.2 to 9.9) | 38 | 38 | 29 |

## Each change

| Change | Its own gain |
|---|---|
| A slice that starts small and widens | The `leads to` of all nine families is proved on modules, where two were. The pass had cost 0.3 to 3 counts. |
| Walking on from the samples | Vehicles: 43 s to 1.5. None of 512 samples had the machine's clock at 0. |
| A proof also refutes a bound | Tightened controller: 18 s of passes to none |
| Sure paths, and no search for the entry state | Pallets: 16.6 s to 3.2. Vehicles: 22.4 to 2.1 to 3.5. Supervisor: 7.1 to under 0.4 |
| Headway | A controller in eight modes: 7.4 s of passes on clocks to 0.6 more without |
| A bit for each marking, and `live` without the set of its steps | Pallets' sweeps: 9.6 s to 0.8 |
| Sorted markings in place of two tables, and narrow labels | Pallets: 846 MB to 473, with the row above |
| Polling, where the entering moves do not fit | Vehicles: 330 MB to 214, for 5.0 s to 7.2 |
| Guessed paths | The controller's trace: 5.0 s to 0.2, and one wave in place of one for each step |
| Jams first | Not timed alone. It replaces two passes and eight rounds of two more. |

**Slices.** A slice used to take in all that shares an event with it, which is the whole of most lines, and it never regained a guard. Now a forced transition may be loose too: it competes
with a twin that does nothing. Only the transitions that have tokens during a wait are tightened. A controller's station takes four slices, of at most 3,000 moments.

**Sure paths.** If every step of a marking leads to markings that are settled, and something falls due in each of its states, no clock matters. Without its goal, most lines run dry or fill up, so their markings have no cycle.

**Headway.** A controller's scan goes round in every marking. But within the unsettled markings, the net's structure shows that only the scan's three transitions can repeat. That took three tries. The transitions that fire there left 45 of 54 in doubt.
With the transitions that each one always fires with, 33 were left. The rest were cylinders, since a sequence with a counter did not count as a state machine. That change also strengthens the proof against time locks.

**The entry state** was the dearest home: a full buffer line took 85 s for its two passes, against 38 for its count. With exits, the first three other goals now get their own search.

## Many owners

Eight node processes, with `--spread 8`: the pallets take 192 rounds and 128 waves after the count, the vehicles 344 and 143, the jammed transfer line 396 and 287 with its traces, and the safety line 489 and 330. Those include the empty rounds while the coordinator polls.
Owners of stretches have no rounds. Their pass on clocks runs through one after another: 11 s on eight, as on one. That is why headway was worth its code.

## Teams

Shapes and effects are numbered by each thread, so threads cannot share lists of moves. Each is an owner of its own instead, and its letters name shared sets. No pass had to change. On four threads
a safety line's passes took 30 s on the clock for 91 of the processor. Copies triple the memory, so a team is used only where that is ample.

## What failed, and wrong guesses

- **Guessing paths to sighted goals.** The guided search was already failing at those, and the guess repeated it for 9 to 12 s.
- **Thirty-two starts for a witness.** Most starts of a safety line are doomed by another cell's fault. Half of the budget is the limit now.
- **Numbering the markings depth first** is gone. It had gained 22% of passes that now seldom run, and needed the lists twice.
- I wrote a check on the states for clocks that a switch carries past a deadline. The language resets those.

## The profile now, and what is next

A line with many markings spends 0.8 µs a marking on listing its moves, 0.7 to 1.1 on the first sure paths with the entering lists, and 0.45 on ruling out cycles in no time. The first is mostly images that the count had computed.
The others read about ten cache lines a marking, so they are within three times of what memory allows.

1. Safety lines still take two passes on clocks, of 0.7 counts together. Their goal lies behind a choice, which headway does not make.
2. A jam in a controller's line takes a pass on clocks, which owners of stretches run one after another. Headway could settle all that cannot reach the jam's markings.
3. A local `leads to` needs a witness in each configuration. On the small line of modes the proof did not get all 69, and the pass followed: 22.8 s against 18.6 at the top level, and 11.8 against 10.2 composed.
4. Keep the moves during the count, for lines that visit each marking about once.
5. Backward searches still cannot use the disk, so samples and follow-up counts stay. The leaving lists are read in order while polling, so they could lie in a mapped file first.
6. A group cannot grow once it has counted.
