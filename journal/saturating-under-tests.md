# Saturating under tests

## The problem

A safety line of 8e8 states in three modes ended in a diagram of 3 MB, after 142 of *work* (millions of diagram edges visited). Counting by
level showed why. Nearly all work was done from the two highest levels that move, 45% of the images computed were empty, and two thirds of
all unions added nothing. A step belonged to the highest level that it *reads*. A cell that tests a relay or a buffer above it was fired
from there, across the whole diagram, and time could not be saturated below without that step.

The machine was busy, with a load of 20 to 70 on 32 cores. Work does not depend on that; seconds are rough.

## The design

Where a step leaves a level's value as it is, the rest of that step is a relation of the lower levels alone. Each value's child is therefore
closed under its own level's steps and under all such rests: its `Scope`. This is generalised saturation (Molnár and Majzik, 2019). Here it
also feeds the nested saturation of time, which now has all the steps that it needs.

| Work to find the reachable set | Before | With scopes |
|---|---|---|
| Safety, 8e8 states, three modes | 142 | 56 |
| Safety, 1e8 | 32 | 9 |
| PLC, 5e6 | 114 | 15 |
| Transfer with watchdogs, 8e7 | 95 | 36 |
| Transfer, 6e7, three modes | 81 | 50 |
| Eight stations with sensors, 9e9 | about 110 | 14 |
| Vehicles, 6e6 | 70 | 50 |
| Bottling, 8e6 | 315 | 304 |
| Mixed-model lanes, 1e8 | 190 | **299** |

The lanes lose, probably because each kind of part at the head of a lane gives another scope, so that fewer results are shared. On 116
contest nets with 5 s each, 58 were answered before and 59 after. The last table has other seeds of the night.

A target's scope is looked up only once the target is known to be reached, since that asks for its moves. It costs up to a sixth more work.

## Other gains, each by itself

| Change | Gain |
|---|---|
| After a wait, count only steps that start with a timed arc | Counting on the line of eight stations: 11.6 s to 3.9 s |
| Join the arcs that only pass a level, for counting | That line's whole work: 129 to 77. On the others 1 to 17%. |
| One signal for all drivers that an input has on one level | A supervisor of 1e7 states ran out of a 1.5 GB heap, and takes 10 s |
| Keep long lists of arcs only up to 64 MB, and a level's moves as numbers | 52,490 states with 3.9e7 concurrent steps ran out of that heap, and take about 25 s. Exploring them is far faster. |
| Compare a union with its operands before looking it up | 0 to 15% of the time |

## What did not help

| Idea | Result |
|---|---|
| Other orders of the work list: resting values first or last, lowest first, loops to a fixed point | From 15% more work to a third less, and scopes take that gain |
| Touching the cache lines of all children ahead of the recursion; a cache index that keeps neighbours close | No change. The guess that misses dominate was wrong. |
| Collecting garbage at 128 MB in place of 32 | A fifth less work, and no less time |
| Caches of 2^16 to 2^24 entries | 2^20 to 2^22 are equal. 2^24 is a quarter slower. |
| Skipping a closure whose scope is covered by the old one; treating a button that polls as at rest | No change in work |
| Hill climbing on the order of levels | Before scopes it found 2x on safety and transfer lines, 4x on PLCs and 6 to 7x on vehicles and bottling, after hundreds of trials. With scopes, 1.4x and 1.25x on the first two, and 2.3x on PLCs. No simple rule gave those orders. |

The run upside down costs a tenth to a fifth on long tasks. Of 14 plants it would have been faster on three, by at most 2x. It stays as insurance.

## Polls

Building a space, collecting garbage, counting and growing tables did not call the budget, for up to 0.9 s. They now do. In a warm JVM the
longest pause was 10 to 30 ms on safety lines and rotary tables, and 80 to 130 ms on transfer lines. Allocating an array of hundreds of
megabytes still takes up to 0.4 s, and loading classes into a cold JVM without the start-up cache 0.3 s.

## Whole checks

Processor seconds of `check --method compose --threads 1` with an empty store, a 1.5 GB heap and a cold JVM on one core, counterexamples
included. They hold all changes here and in [the counterexample search](composed-counterexamples.md). These are single runs, and a model of
one state took 1.2 s. Seeds 6 and 10 of the night, and the largest safety line, were not used to choose anything.

| Model | States | `db93b1b` | Now |
|---|---|---|---|
| Seed 3, safety line | 2.1e8 | 6.3 | 5.6 |
| The same, two edited revisions | 1.1e9; 7.7e8 | 9.9; 10.3 | 5.2; 7.2 |
| Seed 6; seed 10, safety lines | 1.8e8; 2.3e8 | 4.9; 6.3 | 4.9; 4.1 |
| Safety line of size 9 | 4.0e9 | 16.7 | 5.8 |
| Seed 3, edited rotary table, seven runs | 3.5e11 | 3.3 to 4.7 | 2.9 to 4.3 |
| Seed 3, PLC line | 5.4e6 | 11.7 | 2.9 |
| Seed 3, transfer line in three modes | 5.7e7 | out of memory | 6.4 |
| Transfer; changeover; supervisor | 7.9e7; 7.9e7; 1.1e7 | out of memory | 5.9; 8.4; 13.1 |
| Mixed-model lanes | 9.9e7 | 7.9 | 8.8 |
| 100 philosophers | 5.2e47 | over 58 | 2.9 |

The short ones are mostly the JVM's own work: in a warm one the rotary table takes 0.8 s, and the first safety line 1.2 s. Still out of reach
are the night's largest transfer line (1.3e9, out of memory) and a PLC line of 1e8 states (over 60 s).
