# Separate machines

The bottlenecks on 368 to 375 one-core machines, in the order they were met. Current figures are in
[Performance](../docs/performance.md#on-separate-machines). Each figure is one run.

## 1. Batches of five states

At `cb2b2cf`, 2e9 states took 56 s and sent 70 GB: 22 bytes for each state sent, where a state is about 5. A worker sliced its
frontier as soon as it held 2,048 states, and split the successors 370 ways, so headers outweighed states.

A small frontier now grows for 80 µs an owner before it is sliced (`4bafd2a`). With the next change, the run took 38 s on fresh
nodes and 21 s on warm ones, and sent 28 and 23 GB.

## 2. New layouts that came too late

The same run changed its weights at 42% of the states, to relieve slow machines, and another did so at 98%. The guess that refilling
is cheap was wrong: with hints it costs nearly as much as exploring. Speeds are now judged once, in the first seconds, and no layout
changes while the frontier is under 2% of the states (`71cb80a`).

## 3. Catalog members in a spread group

`--spread 360` took members although other nodes were free. The leader lost its lead three times and the job started over: 47.5 s.
Without members it takes 13.7 s.

## 4. 64 direct links

64 nodes that all talked to each other took 39.2 s for 1e9 states. Over the grid, which now starts above 40 machines, and without members,
they take 21.8 s. The two changes were not measured apart.

## Not solved

- **The compiler.** Fresh nodes take twice as long as warm ones for their first large run.
- **Regrowing.** In a night without reuse, tasks of 2e8 states were moved to larger groups when they were nearly done. Growing in place,
  so that only the partitions that move are sent again, would remove the cost.
- **1,000 nodes.** A group of 990 came through a partition and a lost machine as far as restarting. Half a minute later the leader lost its lead,
  for a cause not found. From then on each new leader was replaced within seconds, 17 times in two minutes, apparently under the
  load of 1,000 nodes connecting at once. Pacing the reconnections was not tried.

## Faults

33 faults on seven machines at `4bafd2a`, 18 of them power cuts and three of those of all machines, under the audit's clients: 5,506
requests, 502 complete jobs, 11 resumed, and no breach.
