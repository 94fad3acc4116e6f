# Separate machines

The bottlenecks on up to 400 one-core machines, in the order they were met. The figures that followed are in
`docs/scaling.md` at db93b1b. Each figure is one run.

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

## 5. Messages, not bytes

With fuller batches a large group still reached a tenth of a core's speed on each node. A message through these machines' tunnels
costs as much as exploring a thousand states, whatever its size, and a worker sent one to each of about 40 links as soon as it had
anything for it. Now it sends to all links at once and then waits: 0.8 ms a link if it is idle, 2 ms if it has other work (`8272b7f`).
Sweeps of the two figures were noisier than their effect, so they are round numbers, not an optimum.

## 6. The compiler

Fresh nodes took twice as long as warm ones for their first large run: 41 s against 23 s. Idle nodes now [warm up](warming-up.md).
With 5, 7 and 8, the same 2e9 states took 18.2 s as a cluster's first job and 13.5 s as its second (333 nodes, `5e2b064`).

## 7. Large tasks that started late

A night without reuse reached under 20% of linear speed-up. Its largest tasks started in order of arrival, and were then moved to
larger groups again and again, also when nearly done. The first guess was that groups must grow in place. That was not built: once
the largest tasks [start first](scheduling.md#largest-first), few tasks need to move at all.

| Test night of seed 401, `--no-reuse` | Revisions | States | Commit | Seconds | Million states a second for each working node |
|---|---|---|---|---|---|
| 24 nodes, not warmed; again | 19 | 5.8e9 | 5867e0b | 124; 92 | 2.7 the second time |
| 81 nodes; again | 64 | 2.0e10 | about dd521ff | 83; 73 | 3.0; 3.4 |
| 338 nodes | 270 | 8.5e10 | 5e2b064 | 82 | 3.1 |

One task alone on one node ran at 3.7 million, and at 4.5 without checkpoints. Copying checkpoints to a second machine takes a
quarter of a core. Compressing them was tried and left out: zstd saves 30% at most.

## 8. Slow machines

The processors differ by up to 2x, and the slowest owner sets the pace. Relieving it by a new layout, which refills every table, made
3.9e8 states on 76 nodes take 8 to 17 s. Now the owners keep their tables, and only states whose owner changes are sent again (`bd42bef`):
4 to 8 s. Owners were first judged by the states that they took in, which an overloaded owner does first; now by those that they expand (`5e2b064`).

## 9. The leader, at 1,000 nodes

See [Keeping the leader](keeping-the-leader.md).

## 10. Three nodes on one core

With the leader steady, `kanban8` on 999 nodes and 338 machines still never ended (`5e2b064`). Three nodes' batches filled each
machine's tunnel, heartbeats waited behind them, and live nodes were given up. Each restart then shifted the grid, so that every node
dialled new links. Since `309e42b`, nodes that share a machine share its rate of messages, rounds slow down when the coordinator's waves
do, heartbeats have their own connection, and survivors keep their places. The net then took 46 s. The four were not measured apart.

## Not solved

Both showed in the only runs on 400 machines (`967f0c8`), and no fix was tried.

- **Speed-up is 74% on 400 nodes,** where seed 401 on 338 had suggested over 90%. Of the one-core tasks above 1.2e8 states, 115 started in
  the first 10 s and 158 after 30 to 50 s. The likely cause is that cores go to the owner who holds the fewest before they go to the largest
  task, so that owners with one revision fill cores with smaller tasks. Starting a late large task on a small group might mend it.
- **A resumed task crawls.** A task of 1.8e8 states lost its node late in a night. The cluster was full, and the log shows no
  group for it for 50 s, while the other nodes fell idle. It then had 7 nodes for 23 s, and at last 390. An attempt that is still reading a
  checkpoint has nothing to hand over, so it could be restarted on a larger group for free.

## Faults

| Commit | Machines | Faults | Power cuts; of all machines | Requests | Jobs | Resumed | Breaches |
|---|---|---|---|---|---|---|---|
| 4bafd2a | 7 | 33 | 18; 3 | 5,506 | 502 | 11 | 0 |
| 967f0c8 | 8 | 39 | 15; 4 | 24,825 | 3,814 | 23 | 0 |
