# Choosing between composition and exploration

## The problem

Composition wins a thousandfold or loses outright, and nothing in a model's text says which. A loser may cost 20% and a
second. A winner must not be given up, also on a node with one core.

## The design

The two race, and composition is paced by what exploring must cost. Its count of the states found so far is a lower
bound on that cost, long before exploration has run. The rules are in `check.plan.Pace`.

| Version | Budget | Why it changed |
|---|---|---|
| e1c0a30 | A head start of 0.6 s of wall time, then 10% of 100 ns for each known state | See below |
| 430b562 | Processor time. A head start of 0.5 s for a flat net and up to 3 s for modules, drawn from what earlier wins saved; then as much again as exploring must cost, once for each shape of task | Kept |

- A fixed head start for each task breaks the bound on a model of 40 losing configurations. Hence one account for the
  process, which winners pay into.
- Wall time gives up too early on a busy machine. The processor clock took 31 to 52 ms to load there, so the first
  200 ms still go by wall time.
- We expected the count of known states to rise steadily. With long timers it stays low and then jumps, so modular
  tasks got the longer head start.

With the first version 7 of the 40 configurations of a night's first model went to exploration; now none does. The
composer became much faster on long timers and the generator changed in between, so that is no comparison of budgets.

## Where composition loses

Whole process, 4 threads, empty store, one run each, on a shared machine at a load of 25 to 40. Seconds.

| Model | Default | `--no-reuse` | Bound | Won |
|---|---|---|---|---|
| DoubleExponent-PT-003 | 4.4 | 3.3 | 5.0 | exploration |
| Peterson-PT-3 | 2.4 | 1.7 | 3.0 | exploration |
| SatelliteMemory-PT-X01000Y0032 | 2.5 | 2.0 | 3.4 | exploration |
| TwoPhaseLocking-PT-nC00100vN | 2.2 | 1.5 | 2.8 | exploration |
| Dekker-PT-020 | 2.4 | 3.5 | 5.2 | composition |
| line3-long-timers | 1.4 | 25.5 | 31.5 | composition |

The bound holds for a check that starts with no savings. A process that has saved time, and a node, spend more on the
first loser of each shape.

## A guard that paid

A composition's witnesses are replayed before its outcome is stored, and a failure hands the task to exploration. An
early composer gave a wrong path across a switch for about one random model in fifty. The job's own replay caught
that, but only after the outcome had been stored, where it would have failed every later job too.

At e74f6ba, on an idle machine, a chain of 300,001 states took 2.8 s by default and 2.5 s with `--no-reuse`; with a timer,
3.0 s and 2.6 s (medians of three). On a machine at a load of 36 the default took twice as long as `--no-reuse`.

## A forced composition

With no exploration to race, `TimeLimit` allows two minutes more than exploring the known states would take. A fixed limit
would end a composition that is far ahead, and the allowance covers a count that stays low and then jumps.
