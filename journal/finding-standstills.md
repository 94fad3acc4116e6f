# Finding standstills

## The problem

A jammed line exited 0 as long as a switch could still be taken, since a deadlock is a state with no edge at all. `no_standstill`
asks whether a reachable state has edges, yet no path to a transition that falls due. That is a question about paths, but the engines
keep no graph, tasks are cut at switches, and the property may add at most 5% to a night.

## Options

Only the last was built. The others were dropped on paper.

| Option | Why not |
|---|---|
| A further invariant, "something surely moves, here or after a switch" | A formula reads no clock, so it cannot see a missed window and raises false alarms. It is as large as the net, and would be in every task's canonical form. |
| A second run, only for tasks with a state that just switches leave | It doubles the cost of those tasks, and a task that only composition can answer would lose its verdict. |
| Joining a configuration with the dead ones that it switches to | A chain of thousands of dead configurations becomes one task. |
| **A goal of each engine, decided on the states without a step** | |

A state that moves by itself is no standstill, so only the others matter, and few states are such. A switch that leaves the task leads
to a declared state, which the driver judges once; the task carries that as one bit of the switch, so stored results stay right.

- **Sets of clock values.** Every state at rest can wait until all its clocks have stopped. If that one state can get moving, so can all
  of the marking's. An urgent marking can move if its switches lead to a set that can. At first it was left to that set whatever became
  of it, so a standstill was reported only in the switch's target, and showed as new or fixed when a switch became urgent. Of what remains,
  one state at a time is tried, and settles all that can follow its path ([thin sets](thin-sets.md)). This
  runs in the final count, not in the search.
- **Packed states.** Each state that only switches leave is asked about.
- **Composition.** A greatest fixed point over the moments without a step. Its paths end in any state that waits into the target, so the
  target leaves out what a state passes after missing a way out. If nothing is left of a configuration's standstills, it declines: 1 of 8,000 dense random models with
  `anytime`, and none of 8,000 without.

## What failed

The first test of one state followed every edge. With a timer of 5,000 beside the jam, that is 5,000 states with 5,000 edges each. A
shortcut over switches alone cured it until two `anytime` buttons were added, when a 3-module model got no verdict. `Prospect` now treats
the places that `anytime` steps can touch as unknown, and looks at no wait. Where that cannot tell and the edges are too many, there is still
no verdict.

Timing 60 revisions with and without the property told nothing: 193 s against 145 s, on a machine whose load swung by tens, and the first run also
made the start-up cache.

## Figures

On a busy machine, 104 of 149,134 processor samples (0.07%) over 295 of a night's 301 revisions lay in the search for standstills. That was
before `Prospect`. On 6,000 random models, of which 1,463 have a standstill, exploration and the default method gave the counts and verdicts of an
independent interpreter. Composition gave them on 4,989, and declined the others for an `anytime` transition with a deadline.
