# Findings without a path, and findings of a job that gives up

## A goal without a path

A task may have several entries, of which the job has confirmed only some. Only a path tells which entry leads to a goal.
A witness whose path was too long, or did not fit into memory, named the task's first entry, and the job took that as proof.
So a model with a `keep` group of two entries and an exit 260,000 steps behind the unreachable one got a deadlock and one state too many.

| Option | Outcome |
|---|---|
| Have the path search remember the entry of each visit | Does not help where the search itself runs out of memory, and every new engine would have to do it again |
| Run only tasks whose entries are all confirmed | Sound, but answers a group once for each entry that turns up |
| **The witness names no entry, and counts once all the task's entries are confirmed** | Chosen. It costs a second run only where a path is missing and an entry is never confirmed, and `Agenda` did that already for unreachable entries. |

The random tests had missed it because no small model reaches a limit. `SmallLimitsTest` allows 0 to 3 moves and 64 KiB to 128 MiB for paths.
With the rule weakened to "any entry is confirmed", it fails at seed 29.

An outcome is stored unless a path is missing for lack of memory. One that is too long is missing in every run, so that outcome is stored.
Where a kept graph does not give the paths, the task is computed again, and if that fails the verdict stands without them. If its search
lacked paths the first time too, only composition is tried, for 10 s. The first try answered such a task only as from an empty store. That threw away counts which were at hand: a pallet loop of 1.1e7 states then
failed in 6 MiB, and had no answer after 70 s in 24 MiB.

## Findings at a time limit

| Option | Outcome |
|---|---|
| Give the deadline to the task | Jobs with different deadlines could no longer share it, and most of a night's tasks are shared |
| Trace each goal when it is first met | Takes memory and time from every search, for the few jobs that give up |
| **Pass on the markings that were met, and let the job that gives up trace them** | Chosen. It also serves a task that is suspended or waits for a retry. An attempt that ends within 0.5 s sends nothing. |

The first two were not built. The paths get a tenth of the time limit, and at least 2 s; a goal without one is listed with `trace_left_out`.

## Idle time

The interpreter tried every wait between the first and the last open window. It now goes from one open window to the next, which loses no edge.
That is not enough for a path, whose move may lie late in a window of 1e9 moments. But the steps change only at the bounds of windows, and
the target's clocks fix the wait otherwise, so `moveBetween` tries only those waits. A one-step trace beside a timer of 1e9 went from 80 s to
0.5 s for the whole check (one run each).
