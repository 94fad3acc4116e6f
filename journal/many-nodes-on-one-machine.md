# Nights on many nodes of one machine

All of these ran on one machine of 32 virtual cores. They show what the cluster's own work costs, and nothing of a real
network. Every answer was compared with a local check by composition, and was equal.

## A full night

300 revisions, `--largest 2e9 --seed 105`, 2.1e12 states. One-thread processes, newly started, on an otherwise idle
machine. Each cell is one run at ac114d2, then one at 1ecb81a; they differ in nothing that these nights use much.

| Nodes | `cluster up`, s | Warm night, s | Processor time, s | A revision: median, s | p95, s | First counterexample printed, s |
|---|---|---|---|---|---|---|
| 25 | 6, 6 | 11.9, 11.1 | 321, 308 | 1.7, 2.6 | 3.8, 3.9 | 7.5, 6.9 |
| 100 | 12, 12 | 25.7, 23.3 | 777, 702 | 6.3, 6.2 | 15.0, 13.3 | 23.8, 22.9 |
| 400 | 44, 42 | 35.6, 53.3 | 1,087, 1,620 | 4.2, 20.6 | 15.4, 32.8 | 20.7, 53.0 |

Cold, on 25 nodes at 1ecb81a: 14.5 s. No node was given up in any of these runs.

With `--no-reuse`, 8 revisions of the 1e8 night took 60.5 s on 25 new nodes, and then 52.8 s on the same nodes with three
of them killed, 10 s apart. The second run had compiled code, so this shows only that the kills cost less than warming up.

## The bottlenecks, in the order met

These were measured while the machine was busy with other work.

1. **Compiling.** Composition leaves a night only about 70 s of processor time in one process. On 16 new nodes it took
   246 s, start-up included, 114 s of them in the JVM's compilers. So more nodes on the same cores make a night slower. Raising the
   optimising compiler's thresholds tenfold gained nothing (253 s). Turning it off gave 154 s, and was rejected because
   exploration depends on it. Jobs now go to at most 48 drivers while those have room.
2. **Submitting.** On 16 nodes a warm full night took 9.2 s, and its last job arrived 7.9 s after the first. The client
   parsed every file of every revision to find its imports. It now parses each distinct text once and keeps 24
   submissions open instead of 8: a night of stored results went from 4.2 and 5.2 s to 4.0 and 4.0 s. This is still the
   limit on a cluster that has warmed up.
3. **Heartbeats.** With 1,000 nodes, 992 of them inside four JVMs, an idle leader used a third of a core, 60% of it in
   the transport. The warm full night took 24 s there. One large group then failed, because 248 nodes in one process ran
   out of file descriptors; the task halved its group down to 61 nodes and ended with a complete result.

An idle node with `--memory 96m` holds 110 MiB, counting shared pages once, and 127 MiB after a night.

## A group of 990

At bf04807, five member processes and twenty JVMs of 50 nodes each ran on 16 of the cores, beside other work. Each process had a network
namespace of its own, so links used TLS, and every three nodes shared a machine label. Each figure is one run.

| Run | Seconds |
|---|---|
| `kanban8`, `--spread 990`, on new nodes | 84 |
| Again, with the leader and 300 nodes cut off after 20 s for 15 s, and 50 other nodes lost 20 s later | 124 |
| A warm test night (seed 463) on the 955 nodes left | 10.5 |
| `kanban8`, `--spread 900` | 50 |

Only the 50 lost nodes were given up, and the lead changed once. The job with faults then started over, after 19 s spent on two
checkpoints that proved incomplete. The lost process held 17 machine labels, and so most likely both copies of some states.
