# Emitting fewer successors

**Problem.** Each emitted successor costs a probe of the visited set, and perhaps bytes on the wire, and most are
duplicates: Kanban has ten edges a state. Partial-order reduction would lose states. Edge-lean search keeps them all, and
only leaves out edges whose results are reached another way.

The figures are successors emitted for each state stored, over the whole graph, breadth first on one thread. They do not
depend on the load of the machine.

| Model | Edges a state | Emitted | Without looking back |
|---|---|---|---|
| Kanban-PT-00005 | 9.6 | 1.05 | 1.19 |
| FMS-PT-00005 | 8.1 | 1.35 | 2.21 |
| SwimmingPool-PT-02 | 5.8 | 1.16 | 2.87 |
| TCPcondis-PT-05 | 8.3 | 1.73 | 2.37 |
| Peterson-PT-3 | 4.0 | 1.44 | not used |
| line4-timed | 3.8 | 1.24 | not used |
| Dekker-PT-015 | 60.4 | 7.14 | not used |
| A generated line with windows | 4.6 | 3.15 | not used |

**What paid.**

- *Looking back.* Where places hold several tokens, the kernel also computes what was enabled in the predecessor, and so
  skips steps that the last one might have enabled but did not. Its cost was lost in the noise.
- *Skipping the step that undoes the last*: Kanban 1.92 to 1.05, SmartHome-PT-03 1.77 to 1.03; 1.69 to 1.49 in geometric
  mean over 22 nets.
- *Emitting one of several transitions with the same effect*: Dekker-PT-015 14.1 to 8.2, SmartHome-PT-03 4.0 to 2.0.
- *Leaving out self-loops* of modules: 2.60 to 1.51 on a generated untimed line.
- *Listing successors by state and then by rank*, not round by round: 1.31 to 1.28 over seven models.

**What did not.** I expected the order of the transitions to decide everything. Five ways to rank them by their lowest,
highest or mean field gave 1.92 to 1.95 over 24 models. The direction of the order matters on a few (TCPcondis-PT-05: 1.73
against 3.98), and counting which way tokens flow avoids those cases, though it picks the worse direction on about a third of
the others. A pilot search of 30,000 states in each direction was right more often, but the most that it could gain is
about 4% of the successors, and every task would pay for it. It was not built in.

**What is left.** A window forgets its clock when it fires, so its duplicates are true merges that no swap explains.
