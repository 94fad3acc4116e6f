# Where one thread's time goes

**Problem.** One core explored generated timed lines more slowly than the hand-written ones, and the successor function
was suspected. A profile of nine generated lines of about 3e7 states (three of each class, one thread) said otherwise:

| Part | Share of samples |
|---|---|
| The visited set | about 60% |
| The expander | 19 to 32% |
| Choosing and opening an encoding | 9 to 76 ms a task, and 255 ms for the first in a JVM |

The lines emit 1.8 to 2.2 successors a state, or 3.4 to 4.4 in two of the slow class; line5-timed emits 1.3. Each is a
look-up. Skipping more would change which successors a stored hint gives, so the hints were left alone.

The machine was very busy. So the old and the new code ran in one JVM, in alternating slices of the same search, and
each figure is the ratio of their threads' processor times.

## The expander

Geometric means over the nine lines, line5-timed and three nets. Each row includes those above it, except the first.

| Change | Time |
|---|---|
| List the picks three at a time, for every state (dropped) | 1.02 |
| List four at a time, only for states that have any | 0.95 |
| Copy runs of states into a block | 0.89 |
| Fire lone transitions column by column, and look situations up by number | 0.76 |

## The visited set

Geometric means over three lines, line5-timed and FMS-PT-00010, to 1e7 states.

| Change | Time |
|---|---|
| Store exactly a slot's bytes, to avoid overlapping stores and loads (dropped: a wrong guess) | 1.00 |
| Search for a block of keys in rounds, with no branch on what a slot holds | 0.92 |
| Shift a whole long of slots at once, without the rounds | 0.91 |
| Both | 0.85 |
| Both, and doubling with no branch on empty slots | 0.84 |
| Those, and also fetching 16 bytes past each home (dropped) | 0.84 |
| Those three, with blocks of 256 keys for 128 | 0.80 |
| Those three, with no separate loop that fetches the homes (dropped) | 1.23 |

These were trials in one class. As landed, split into `Searches` and `SlotWindow`, the ratios were 0.73 to 0.90 on two
lines, 0.93 on line5-timed, 0.79 to 0.96 on four nets and 1.01 on one with states of two words. FMS-PT-00010 lost, at
1.07: at that size a long holds only one of its slots.

## Together

`check --no-reuse --threads 1` on the nine lines, one run each beside `1d06273` on the busy machine, took 0.77 to 0.92 of
its processor time, start-up and compilation included. The geometric mean is 0.86.
