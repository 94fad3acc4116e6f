# Searching backwards

**Problem.** The sets were thrown away at the count. So properties had nothing to work on, `no_time_lock` was undecided on every large FESTO plant, and
a trace was left out whenever the guided search ran out of memory. A search that needs none of this must cost no more than before.

Times are from one shared machine, and vary by a third. `faults` is the FESTO plant with 7.3e8 states, which one thread counts in about 15 s.

## Predecessors

| Option | Verdict |
|---|---|
| Record them during the search | Every search would pay, and they would have to move and be saved with their shards. Not built. |
| Fire steps in reverse | It needs no memory, but a switch forgets its source, and most candidates would be sent only to be refused. Not built. |
| **List the moves after the count** | 1.0 to 1.5 s and 31 MB on `faults`; 0.7 s and 37 MB on `pallets_7`, counted in 8 s and 102 MB |

The source's owner follows a move back, since only it has the layout and the states that are left. So a target's news go once to each subscriber, not once for each move.

## Preimages

A projection is inverted without a domain, which needs no unions: a dropped level just becomes its guard. Waiting is a sweep down the top level, cut to the
states that are left. It has no jumps over idle time. A sweep that costs more than 8 words for each value of each member is given up, and the members
are tried singly by intervals of waits, so timers of 2e9 cost nothing.

The longest time of a `leads to` is one more level, with the numbers from 0 to that time. Unions then keep the longer, and all other operations pass over it.

One `E[true U fires]` on one thread, for two transitions each:

| Change | `faults` | `rotary_7` (counted in 4 s) |
|---|---|---|
| First version | 2.1 s, 3.5 s | 5.7 s, 4.4 s |
| Skip a source whose remaining states are all pending | 2.8 s, 4.9 s (noise) | 2.5 s, 1.9 s |
| **And a memo of preimages** | 1.5 s, 2.7 s | 0.3 s, 0.2 s |

The memo answers 62% of the questions on `faults`, and 99.6% on `rotary_7`. I had expected the unconstrained sweep to blow up, and it has not yet.

## Rounds

Four owners in lockstep on one thread, `faults`, the same two passes:

| In a round | Time of all owners | Rounds | Sent |
|---|---|---|---|
| What was pending as it began, copies and own markings alike | 8.1 s, 10.5 s | 166, 161 | 27 MB, 34 MB |
| All that can be done locally | 7.2 s, 11.6 s | 52, 48 | 30 MB, 36 MB |
| **The copies, and then what is pending** | 3.4 s, 4.2 s | 118, 115 | 8 MB, 11 MB |

In the first, a move between owners took two rounds and a local one took one. News that belong together then arrived apart, and were followed as thin sets.

## Time locks

A second task with a claim would have doubled the cost of every plant whose proof fails. So the engine decides after its own count, and only then. On `faults` that is the
list of moves and a pass of 2.3 s, about a quarter more. The lines of the nights are all proved from their structure.

Not tried: taking every state as free that can fire a due transition outside the proof's loop. That should leave few markings to link.

## Traces

The backward path on `faults` takes 1 to 3 s and the list of moves, where the guided search mostly takes milliseconds. So that stays first, and `witness` stays.

I had expected the backward search to give the traces that were left out. On one machine it does not: for three counters whose goal lies behind the far corner, its lists and log
need about as much as the guided search. It helps where the states are spread over nodes. For one node, a breadth-first search with its log on disk follows:

| Three counters | Memory | Before | After |
|---|---|---|---|
| Untimed, 2.1e6 states | 8 MiB | left out, 1.7 s | 601 steps, 2.6 s |
| The same, on several threads | 32 MiB | left out, 2.5 s | 601 steps, 3.0 s |

Walking back through the owners' checkpoint logs would need no second search. But they have no common order, and lose their own when shards move.

## Letting the owners go

Owners waited for the forward search as long as the count had taken, up to 20 s, and kept nodes that the scheduler had given away. They now wait 3 s, and leave
if they lose a node. The exception is a task that fits only on several nodes, whose trace would then have no other search.

A search for a path ends with its first answer, when a slow owner may not have begun it. That owner used to begin afterwards, and its news could arrive in the next pass.
Simulated owners had always been quick enough. `OwnedSetsTest` now lets each work only while those before it cannot.

## Switching for ever in no time

A `leads to` must disregard paths that only switch. That is a greatest fixed point, which loses one step of those paths in each turn. On `faults` the line can switch between
two modes while both drills are broken, so `not proc.ctl.idle leads to proc.ctl.idle` had no verdict after 200 s, where the count takes 16 s.

I tried a pass of `A[left U removed]` after each turn, to take out whole paths at once. Idle switches stop that pass too: the set still shrank after 45 turns, and a turn took 2 to 4 s
in place of 1.5 s. It was dropped. A pass that treats all states joined by idle switches as one should need only one turn.

## What is left

- A task with properties cannot put its states on disk, since a pass needs all of them at once.
- An untimed task that fits only on several nodes or on disk has no third search.
- A chain that gains one state a round copies a wide node each time, as the forward search did before it had single states.
- Owners are not added for the memory that the lists take.
