# Properties across tasks

## The problem

One property at the top level made all 40 configurations one task. Nothing was reused, and a medium night with properties took about 80 times the processor time of
one without. A task was also stored with all its claims, so deleting one judged the others again.

## Verdicts, one by one

| Option | Outcome |
|---|---|
| A stored value for each claim | Not built. A key holds the whole task, so 40 claims cost 40 copies of it, 40 syncs, and 40 round trips on a cluster. |
| **One value for each task's dynamics, with all verdicts so far** | One read. Two nodes that add at once can lose a verdict, which costs time only. It also replaces the verdicts that a kept graph carried. |
| Take the stored claims out on the worker | Not built. Checkpoints and a group's members go by the task's bytes. So whoever asks takes them out (`Remainder`). |

The exact task is still looked up first, so an unchanged line costs what it did.

A claim's bytes must not depend on the claims beside it, so claims lost their say in the order of the model. **That was wrong for equal stations**: the order of the text then chose
the numbering, and a reordered model missed. An old bug's case showed it, and no test did. `VerdictKey` now orders a symmetric task once for each claim. Listing a claim's images under the
automorphisms was the other way; it grows with a power of the number of stations.

## Exits

| Option | Outcome |
|---|---|
| Sinks in the task that counts | Not built. The sinks would show in deadlocks, standstills, paths to exits, kept graphs and exports, and a model with properties would share nothing with one without. |
| A second task with sinks for all questions | Finds the states twice. It is kept for the waits that need it. |
| **Exits as guards in the formula** | `E[p U q]` becomes `E[p U q or (p and a true exit is open)]`. The engines needed one change: an exit ends a wait, as it already did for local properties. |

A wrong guess: that the search for "on every path" accepts a state without edges. The plain interpreter's does, and exploration's does not, so only the test on real engines caught a state whose sole edge is an urgent exit.

The first design iterated: ask with the truth at the exits, copy, ask again. Each round finds a line's states anew. Now a task is asked what an until does inside it, and which exits its
paths reach. Neither depends on the until's truth elsewhere, so the fixed point is a search on the entries, with no further question.

The first questions come from running the same code with no answers, guessing whatever would make the property hold. The nearest earlier version is not consulted.

## Traces

A task's trace for a folded formula does not say where in the formula it ended. So each way to end is put as a formula of its own, in which all other parts are wrapped as `A[false U x]`:
that means x, and no trace follows it. For `AG` of anything without a further path, that is the question which was asked anyway, and the trace is free.

## Waits

A formula tells whether a wait can outlast an exit. If none can, the counting task judges it. Otherwise exits lead to sinks in which the response never comes. The failure's trace names an exit, the wait from
there is judged likewise, and its time is written into the sink. Getting the time to an exit from a plain `leads to` looked possible and is not: a step that leaves the way to the exit counts with its own wait.

Fairness speaks of the end of a path. So it joins nothing unless a waiting path can circle through tasks, or a wait leaves its task. Those cases, a least time across tasks, and circles without progress go to the whole graph, for that property alone.

## Figures

Processor seconds of single runs, on a machine with two to four times as many busy threads as cores. They were not repeated in turn. The engines changed under them, so compare within a row only.

| The base; then the revisions | Without properties | With | Ratio |
|---|---|---|---|
| Medium night, seed 3, 300 revisions | 15; 394 | 47; 891 | 2.3 |
| Medium night, seed 7, 120 revisions | 28; 173 | 62; 587 | 3.4 |
| The same, with later engines | 176 for the revisions | 531 | 3.0 |
| Small night, seed 3, 60 revisions | 8; 22 | 37 for the revisions | 1.7 |

The last release took 187 s for the first 22 of those small revisions, with equal answers. Nothing was tuned on any seed.
Seed 7 misses the aim of 2.5. No explored line of it had its states found twice, so the rest is the searches on the edited lines, chiefly a pallet loop and a PLC line.

On the small line in 40 modes, whose cold check took 5.7 s, storing verdicts alone gives: a deleted property or a changed bound 2.1 s with the start of the JVM, about as a comment does; an added `leads to` 3.9 s.

`ExchangedClaimsTest` catches each of these mistakes, which were made on purpose: exits folded without their truth, a ring that justifies itself, every circle of waits called endless, a sink without
its time, a trace that takes the last exit found, and unfair circles counted. The last two needed cases of their own, since 180 random models missed them.

## The profile, and what is next

In a small night the exchange takes 30 ms a revision, 2% of the samples. Over 80% are the edited lines' backward searches.

1. Revisions that arrive together share a task only if their claims are equal. One that deletes a property or changes a bound should wait for its parent's run. That needs the leader to know tasks by their bytes without claims.
2. Judge the claims of one task on free cores. `TaskBytes.asking` cuts the task, and the store joins the verdicts; each share pays for the count again, so the scheduler must decide.
3. Cut at thin switches. Not begun.
4. Guess from the stored answers of the unchanged lines. A model whose truth at an entry is not the hoped one finds the edited line's states twice.
5. Let the engines judge at several entries, and fail a wait at some exits. That saves the second search for a task with several entries, and for a `leads to` that awaits a step.
