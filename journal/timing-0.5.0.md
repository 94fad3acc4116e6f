# Timing 0.5.0

## Questions for many machines

1. **64 machines.** Keeping and exporting a graph has only run on local processes. Does a graph of 1e9 states, kept by dozens of owners, reach the store over real links? Is its export still right when machines lose power during it, and does the client's link become the limit? Also, do the nights of `generate night` run at full size with machines failing? The manual's figures are to come from those, and they have never run on a cluster.
2. **400 machines, once, on the final code.** What do those nights and `modes.py` take at the size of the goal, with a machine lost every minute? The last run with faults was of a much slower build, and a night's tail does not scale down to fewer machines.
3. **64 machines again.** The first run showed two faults that local processes cannot: links that outlive a power cut, and a race of methods that circles on groups of eight nodes or more. Are both gone under the same faults, and do other seeds show more?

## A graph on 64 machines

One run each at 43c5aacb, on one-core machines with a client of four cores. The transfer line of 1.3e9 states was counted in 15.0 s, and in 15.4 s with `--keep-graph`.
Its export to Parquet took 86 s, and 63 nodes made 932 of the 1,263 files. With eight power cuts, one of them to a member, it took 77 s, and every file had the same SHA-256.
That is 50 MB a second into the client, and no quicker than 32 local cores. I did not find out whether its link or its processor is the limit.

## Two faults that only real machines showed

The night was `generate night --seed 32 --largest 2e9 --revisions 60`, with a machine's power cut for 10 s about every 35 s. Every answer was right, but the leader's log showed these.

**Links outlived a power cut.** A machine without power closes no connection. When it was back, each peer still held an idle link to it, which took the next message and lost it.
Three attempts then stalled until "a message was lost", after 15 s, and one until "a node does not answer", after 30 s. One task of 38 s took 109. A killed local process closes its sockets, so no test had met this.

| Option | Verdict |
|---|---|
| The leader names each node's incarnation, and a link to an older one is dropped | It would reach every user of the transport, and the catalog has no leader to ask. |
| A ping before the first message on an idle link | A new frame, a round trip, and a queue that must move to the next link |
| **The kernel's keep-alive, every 3 s** | Four socket options. The first probe after the machine's return closes the link. |

A link with unacknowledged bytes is not probed, and is closed after 20 s of silence. So a machine that is back sooner can still cost one stall.

**The race of methods circled.** A group of eight cores spares one for a composition. That composition's head start of 400 ms made the group yield, and without the group it lost its core, so the group started again.
Tasks of 2e7 states took 35 s on an idle cluster, and their claims on 50 nodes at a time threw every other search off the idle cores. The made-up races in the tests had no group.
A composition that is behind now stays so until it could have started by its own right. Also, a search that had loaded a part of its checkpoint was taken for 40 times slower than it was.
My first guess, a threshold without hysteresis in `groupMayWin`, was wrong: two unrelated tasks started and stopped in the same millisecond.

| One run each, on two clusters, with the same plan of faults | Before | After both changes |
|---|---|---|
| Yesterday's model, s | 96 | 49 |
| 60 revisions, s | 135 | 72 |
| Attempts that gave way before they had begun to search | 125 | 0 |
| Attempts that lost a message or got no answer | 5 | 0 |

All 61 answers are equal. The two changes were not timed apart, but each of the last two rows belongs to one. The counts are of each cluster's whole log.

## A turn to words that loses

`generate model --family plc --states 5e8 --seed 34` has 1.6e9 states. One thread takes 28 s with diagrams. 16 threads turn to words, and take 19 s and 181 processor seconds.
The trial compares the work so far, so I suppose that this line's sets get much cheaper later. It is in the known issues.

## 400 machines

One run each at ea5aebd0, on seeds that nothing was tuned on. A machine lost its power about once a minute, but none in the plain night. The last night had a new store, and the others shared one.

| Night | Base, s | 300 revisions, s |
|---|---|---|
| `modes.py`, seed 35 | 16 | 57 |
| `generate night`, seed 34 | 50 | 179 |
| `night.py --properties`, seed 34 | 16 | 21 |
| `generate night`, seed 35 | 21 | Stopped at 200, with three controllers left. I did not fetch the leader's log. |
| Plain `night.py`, seed 35 | 31 | 64 |
| `generate night --plant modes`, seed 34 | 12 | 62 |

## Against 0.4.0

Wall seconds on 16 threads, three times in turn. The host was busy in the first round, and only the third was quiet for both. All 360 answers are equal.

| | ca673bfc | Now |
|---|---|---|
| Transfer line | 34, 25, 17 | 12, 7.5, 7.6 |
| Pallets | 107, 42, 29 | 30, 14, 13 |
| Safety cells | 52, 30, 23 | 10, 8.0, 6.7 |
| Vehicles | 27, 16, 16 | 16, 11, 9.4 |
| Controller | cut short, 82, 85 | 10, 8.1, 7.9 |
| Medium plain night, base and 300 revisions | 23, 18, 12 | 24, 13, 13 |
| Small night with properties, base and 40 | 98, 47, 31 | 16, 8.7, 7.0 |
| Small night of modes, base and 12 | 126, 138, 152 | 17, 11, 8.7 |

The plain night gains nothing, and took 13% more processor time in the quiet round.

## A longer trial for plain nets

Two contest nets took three times as long as in 0.4.0. Their compositions were given up after 0.4 s, about a second short of all states, and tried again only after 11 and 15 s of search.
With 2 s beside the search, AirplaneLD-PT-0200 takes 5.3 to 6.6 s for 17 to 19, and EisenbergMcGuire-PT-05 7 for 17. None of the 118 nets got slower by 1.3 times and a second.
DLCflexbar-PT-4a takes twice as long as in 0.4.0 for another reason, which I did not find.
