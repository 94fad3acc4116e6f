# Beside the peers

The goal is to be twice as fast as every peer. The manual had no figure for that which a user could repeat: `bench` knew only explicit LTSmin, the repository had no
large PNML net, and no peer reads the model language. So `generate net`, the package `tools.translate` and `bench model --peer` were added.

**The goal is met for state-by-state search and for most plants above 5e6 states. It is missed everywhere else.**

| Where | Against the best peer, by the medians |
|---|---|
| Untimed nets, state by state | 6.5 to 11 times as fast on one core, 4.7 to 7.5 on four, 6.4 on four nodes |
| The same families with decision diagrams | GreatSPN is 20 to 40 times as fast, and more at size 1,000. Only Kanban with 100 cards is level. |
| Seven plants of about 1e5 states | A peer is 9 to 40 times as fast. Reachline needs 2 s on one core for the smallest. |
| Three of 1e6 to 4e6 states | A peer is 1.5 to 5 times as fast. |
| Eight larger ones, as generated | 2.7 to over 7 times as fast on six, of which three ran beside one peer only. 1.4 on pallets and vehicles. |
| A pallet loop with all times multiplied by 10; by 100 | TChecker is 12; over 150 times as fast. Its zones do not grow with the constants. |

## Method

Commit 437baf78 of a working copy, which landed as 15f6625e. Four of 32 AMD EPYC cores, while other work held the machine's load at 50 to 75. Each row is one
`bench model --memory 2g --repeats 3 --peer-limit 60` under `taskset`. A cell has each run's wall seconds, and in brackets the median processor seconds.

- Four one-core series ran side by side. There every tool's wall time is about 1.3 times its processor time. The likely cause is `bench` itself, which samples on the same core. So "over 60" means over 46 processor seconds.
- Processor time is sampled every 50 ms, so it is too low for the shortest runs.
- The comparison favours the peers. They are told the size of their tables. Translation is not timed, nor is Spin's compilation (1.3 s for a small transfer line). They look for no deadlock, standstill or time lock, and write no trace.
- It favours Reachline in that the plants are in its own language. A model written for Spin or TChecker by hand may be faster. TChecker interprets its model, so this says nothing of UPPAAL.

| Peer | Version | Build, with GCC 12.2 |
|---|---|---|
| LTSmin | 3.1.0 at 78289ac2, Sylvan 1.8.1, Debian's Open MPI | `-O3 -march=native`, no assertions |
| Spin | Debian's 6.5.2 | The verifier with `-O2 -march=native` |
| TChecker | d711ace, 71 commits after 0.8 | Release, `-march=native`, with its faster "unsafe" zones. Their header did not compile until its outdated names were replaced. |
| GreatSPN | a149eb3 of July 2023, Meddly 0.16.0 | `-O3 -march=native`, and `-O2` for `DSPN-Tool`. The newest needs a later Meddly, and was not tried. |

## Untimed nets, state by state

One core:

| Net | States | `--no-reuse` | LTSmin | Spin | Answers |
|---|---|---|---|---|---|
| kanban6 | 1.1e7 | 4.3, 5.1, 4.7 (3.6) | 55, over 60, over 60 (46) | 54, 58, 49 (41) | 3 right |
| philosophers14 | 4.8e6 | 3.8, 4.3, 4.0 (3.0) | 34, 33, 30 (25) | 27, 26, 22 (20) | 3 right |
| line8 | 1.4e7 | 4.8, 4.9, 4.7 (3.6) | 57, over 60, 50 (44) | 41, 37, 40 (30) | 3 right |

Four cores. The last row is `--nodes 4 --threads 1`, beside distributed LTSmin.

| Net | States | `--no-reuse` | LTSmin | Spin | Answers |
|---|---|---|---|---|---|
| kanban6 | 1.1e7 | 1.8, 1.6, 1.6 (4.6) | 11, 12, 15 (44) | 24, 23, 24 (78) | 3 right |
| philosophers14 | 4.8e6 | 1.6, 1.5, 1.4 (4.1) | 7.2, 7.0, 6.4 (26) | 13, 12, 13 (41) | 3 right |
| line8 | 1.4e7 | 1.8, 1.6, 1.7 (4.7) | 10, 11, 10 (38) | 20, 23, 21 (68) | 3 right |
| kanban6, four nodes | 1.1e7 | 4.3, 4.8, 4.5 (13) | 24, 32, 29 (108) | | 3 right |

## Untimed nets, with decision diagrams

One core, and in the last three rows four. GreatSPN always uses one.

| Net | States | Default | Symbolic LTSmin | With reordering | GreatSPN | Answers |
|---|---|---|---|---|---|---|
| kanban20 | 8.1e11 | 1.6, 1.6, 1.4 (1.2) | 5.6, 5.7, 7.5 (4.4) | 10, 12, 16 (8.9) | 0.07, 0.06, 0.08 (0.00) | 3 right |
| philosophers100 | 5.2e47 | 3.9, 3.5, 3.4 (2.7) | 0.48, 0.43, 0.43 (0.30) | 0.45, 0.47, 0.41 (0.20) | 0.10, 0.09, 0.11 (0.00) | 3 right |
| line100 | 8.9e94 | 3.3, 2.8, 2.7 (2.1) | 2.0, 1.9, 2.1 (1.5) | 0.30, 0.24, 0.32 (0.20) | 0.08, 0.07, 0.06 (0.00) | 3 right |
| kanban100 | 1.7e19 | 4.0, 4.2, 3.3 (3.0) | | | 4.4, 4.8, 2.9 (3.2) | 3 right |
| kanban20 | 8.1e11 | 0.66, 0.63, 0.71 (1.5) | 1.9, 2.5, 2.8 (9.1) | 3.0, 5.5, 3.7 (14) | 0.04, 0.04, 0.04 (0.00) | 3 right |
| philosophers100 | 5.2e47 | 1.2, 1.7, 1.4 (3.6) | 0.98, 0.90, 1.1 (3.6) | 0.94, 0.91, 0.86 (3.2) | 0.07, 0.06, 0.07 (0.00) | 3 right |
| line100 | 8.9e94 | 1.1, 0.87, 0.75 (2.1) | 3.4, 2.6, 2.2 (9.8) | 0.64, 0.51, 0.54 (1.9) | 0.03, 0.03, 0.04 (0.00) | 3 right |

`bench` runs a peer only once Reachline has answered. So these ran from a shell, with the same options, in turn on one core.

| Model | Default | ca673bfc, once | Peers |
|---|---|---|---|
| `philosophers 1000` | over 60, over 60 | over 60 | LTSmin with reordering 9.2, 11, 12; GreatSPN 1.9, 2.0, 1.9 |
| `line 1000` | 48, over 60 | over 60 | LTSmin with reordering 4.2, 4.1, 5.8; GreatSPN 1.0, 0.9, 1.0 |
| pallets-5 with its times multiplied by 100 | over 60, three times | | TChecker 0.40, 0.35, 0.37, with its default table and no invariant |

On the line, the progress lines show Reachline exploring, which is hopeless with 6e953 states. On the philosophers they show it composing. Neither was profiled.

## Timed plants

"-5" is `generate model --states 1e5 --seed 11`, "-7" is 1e7 with seed 12, and "-3e7" and "-8" are 3e7 and 1e8 with seed 13. The peers' settings were chosen on seed 1.
"fine10" is pallets-5 with its times multiplied by 10. One core:

| Plant | States | Default | Spin | TChecker | Answers |
|---|---|---|---|---|---|
| agv-5 | 5.1e5 | 4.1, 4.5, 4.2 (3.3) | 4.5, 5.3, 4.9 (3.8) | 0.34, 0.41, 0.09 (0.20) | 3 right |
| bottling-5 | 5.9e4 | 2.1, 2.1, 2.2 (1.6) | 0.06, 0.05, 0.05 (0.00) | 0.37, 0.36, 0.34 (0.20) | 3 right |
| fifo-5 | 1.0e5 | 2.2, 2.0, 2.0 (1.6) | 0.13, 0.15, 0.13 (0.10) | 0.67, 0.56, 0.56 (0.40) | 3 right |
| pallets-5 | 1.1e5 | 2.5, 3.0, 2.8 (2.2) | 0.19, 0.24, 0.19 (0.10) | 0.43, 0.60, 0.44 (0.30) | 3 right |
| plc-5 | 4.1e5 | 2.8, 2.7, 2.5 (2.1) | 0.29, 0.49, 0.31 (0.20) | 13, 12, 11 (9.1) | 3 right |
| safety-5 | 1.1e5 | 2.9, 1.6, 2.3 (1.8) | 0.17, 0.17, 0.17 (0.10) | 15, 16, 17 (12) | 3 right |
| transfer-5 | 5.2e4 | 2.1, 2.5, 2.5 (1.9) | 0.05, 0.06, 0.08 (0.00) | 0.17, 0.26, 0.35 (0.10) | 3 right |
| agv-7 | 2.9e7 | 6.8, 7.3, 7.5 (5.9) | over 60, over 60, over 60 (46) | 8.3, 10, 9.8 (7.4) | 3 right |
| bottling-7 | 1.0e6 | 4.9, 4.5, 4.2 (3.6) | 2.4, 1.6, 1.6 (1.2) | 0.94, 0.79, 0.88 (0.70) | 3 right |
| fifo-7 | 1.1e7 | 3.7, 3.6, 3.9 (2.8) | 19, 16, 18 (14) | over 60, over 60, over 60 (46) | 3 right |
| pallets-7 | 7.0e6 | 11, 12, 11 (8.8) | 15, 13, 16 (12) | over 60, over 60, over 60 (47) | 3 right |
| plc-7 | 3.8e6 | 8.5, 6.8, 7.1 (5.6) | 6.1, 4.2, 4.7 (3.6) | over 60, over 60, over 60 (46) | 3 right |
| safety-7 | 8.8e6 | 3.6, 3.0, 3.4 (2.7) | 25, 23, 25 (19) | over 60, over 60, over 60 (46) | 3 right |
| transfer-7 | 6.7e6 | 3.7, 3.3, 3.4 (2.6) | 12, 8.4, 9.4 (7.3) | over 60, over 60, over 60 (46) | 3 right |
| plc-3e7 | 3.2e6 | 6.5, 6.7, 6.4 (5.2) | 4.6, 3.2, 4.0 (3.1) | over 60, over 60, over 60 (47) | 3 right |
| pallets-3e7 | 7.8e7 | 8.9, 4.1, 8.1 (6.5) | over 60, over 60, over 60 (47) | | 0 right, 3 unchecked |
| bottling-3e7 | 9.6e7 | 9.6, 10, 9.7 (7.7) | | over 60, over 60, over 60 (47) | 0 right, 3 unchecked |
| agv-8 | 4.8e7 | 10, 11, 9.8 (8.2) | | over 60, over 60, over 60 (47) | 0 right, 3 unchecked |
| fine10 | 9.5e6 | 5.5, 6.6, 7.3 (5.2) | | 0.56, 0.56, 0.72 (0.40) | 3 right |

Neither peer gains from more cores here, so on four Reachline ran alone, 20 minutes later:

| Plant | States | Default |
|---|---|---|
| agv-7 | 2.9e7 | 3.1, 3.2, 3.2 (8.9) |
| bottling-7 | 1.0e6 | 1.4, 1.6, 1.5 (3.6) |
| fifo-7 | 1.1e7 | 1.4, 1.6, 1.1 (3.8) |
| pallets-7 | 7.0e6 | 4.4, 4.6, 4.8 (14) |
| plc-7 | 3.8e6 | 2.5, 2.8, 2.8 (8.1) |
| safety-7 | 8.8e6 | 0.90, 1.1, 1.2 (2.8) |
| transfer-5 | 5.2e4 | 1.2, 1.0, 1.2 (2.8) |
| transfer-7 | 6.7e6 | 1.3, 1.1, 1.1 (3.0) |

## The contest's nets

118 nets of the Model Checking Contest, once each in turn, for at most 20 s on two cores with `--threads 2 --memory 4g`. This build solves 98 and so does ca673bfc. No count of
states or edges and no deadlock verdict differs from the published one. On the 97 that both solve, this build takes 3% longer in the geometric mean. GreatSPN solved 74 in an
earlier series, and was not run again. So its lead on the three regular families above does not show in this count.

| Net | This build, s | ca673bfc, s |
|---|---|---|
| CryptoMiner-PT-D05N250, gained | 4.4 | over 20 |
| **DLCflexbar-PT-4a, lost** | over 20; then 27, 27, 29 | 16; then 13, 15, 16 |
| AirplaneLD-PT-0200 | 14; then 13, 14, 15 | 4.1; then 4.4, 2.6, 3.6 |
| EisenbergMcGuire-PT-05 | 16; then 12, 12, 25 | 5.8; then 4.5, 4.4, 4.4 |

The last two are as slow at 0bf5e892. After 10 s both are still being explored, and then composition answers, which points to the choice of method.

## The translations

They are Java, since the flattened model is there: a script would have needed a parser of its own.

| Check | Spin: equal number of states | TChecker: equal set of markings |
|---|---|---|
| 14 families, seeds 2 to 4, 1e4 states, against the interpreter | 30 of 30; 12 refused | 24 of 24; 18 refused |
| Random models of 5 to 250 states, as their first configuration with `firing single` | 235 of 235; 136 refused; 25 more ended at the assertion that a place fits a byte | 438 of 438; 2,752 refused |

These checks need the peers, so they are no tests of the project. A translation can also be right and needlessly slow. An earlier one to TChecker, whose design this one follows, gave the same number of
zones on six families and 4% fewer on transfer lines, in about the same time.

## Settings that lost, and what failed

| Tried | Result |
|---|---|
| LTSmin: `--state=table`, `--strategy=dfs`, `-c` | 10% to three times more processor time than a tree, breadth first. The Cleary tree is level. |
| Symbolic LTSmin with Sloan's order, `-rbs` | Crashes in `free()`, also at `-O1`. **It may be faster than what was measured.** |
| Its other orders | None wins everywhere: the file's own is twice as fast on Kanban, and Cuthill-McKee seven times on the line. So `bench` runs both. |
| `--saturation=sat-like`; Lace's default queue | Up to ten times slower than `sat`; 2 s and 2.5 GB before it starts |
| Spin breadth first on a timed plant | Stores the moments inside atomic sequences: 1.7e7 states for 3.3e6, in 24 s against 6.6 |
| Spin depth first on four cores, `-DNCORE=4` | 8.1 s against 6.6 on one |
| Spin's flags as `hidden` variables | Refused with `-DBFS`. They are now cleared after each step. |
| Parallel Spin with `VECTORSZ` just above the state's size | Counted 4.2e6 states for 1.6e6, with "errors: 0". A slot holds a quarter of `VECTORSZ`. |
| TChecker: `-s dfs`; `covreach`; `reach` | Level to three times slower; 10 to 20% slower; five to ten times slower |

The wrong guess was that Reachline's fixed cost matters only on toy models. On one core it takes 3 to 4 s for plants of 1e6 to 1e7 states that four cores do in about 1 s, so Spin stays
ahead up to a few million states.
