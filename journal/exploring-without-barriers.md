# Exploring without barriers

## Problem

The engine needs sound termination, checkpoints, counterexamples and changes of ownership, on up to 1,000 nodes. One
lock-step round of 32 small machines was assumed to take 10 to 12 ms, and graphs run to 50,000 levels.

## Options

| Option | Built | Why |
|---|---|---|
| A barrier for each level | No | At that round time, 50,000 levels cost 500 s. It was not measured here. |
| No barrier; two counting waves for termination | No | Checkpoints need a consistent cut anyway |
| No barrier; hold, drain, and decide at the cut | Yes | One mechanism ends a run, checkpoints it and changes its layout |

Once every worker has stopped sending, one wave with sent = received proves that nothing is in flight.

## Counterexamples

| Option | Built | Cost |
|---|---|---|
| A parent pointer for each state | No | 5 to 8 bytes a state, in memory and on the wire |
| Expanding whole levels again | No | Up to a second exploration, and there are no levels |
| One note for each batch: the slice of the sender's log that it came from | Yes | 20 bytes a batch; a step back expands at most 32,768 states |

Since anyone can expand a logged state, a resumed run leaves each segment with a node that has it. Only the visited sets are
refilled across the network.

## Outgrown encodings

The run starts again with a wider encoding. Recoding the logs was not built: with hints, refilling a state costs more than
half as much as finding it, and probing beforehand makes overflows rare and early.

## The simulation

Each rule was broken in turn, on 300 seeds at `417df89`:

| Broken | Seeds that fail | How |
|---|---|---|
| Termination: `drained()` is always true | 75 | Wrong counts, and the engine's own assertion |
| Fencing: messages reach any attempt | 2 | Reports of an old attempt reach the new coordinator |
| Order: the manifest is written before its segments are durable | 133 | The check at each commit |
| Epochs: bundles of an abandoned layout are accepted | 9 | |

The epoch rule first survived: no simulated message was late by two whole waves. One message in 40 now takes up to 4 s.

Seed 114 found a real hang, fixed in `6f7df88`. A run that ended at the very cut that was meant to change its layout asked for
counterexamples under the layout that the workers never got. It showed only after an unrelated change of the encoding.

100,000 seeds at `715bbf5` found one **wrong count**, seed 82965. A node restarted in the middle of an attempt, and a fall-back to a
checkpoint then asked every worker to join again. The node made a second worker of the same number, whose segments took the names of
the first one's, with valid checksums. Since `44fc29a` no worker is asked twice, and a manifest holds each segment's checksum. The
simulation now checks both rules in every seed. 101,200 seeds then passed on the code of `71cb80a`.

## Wrong guesses

- Securing one segment at a time looked gentle, but a sync took 12 to 60 ms on the busy machine, and a worker fills 25
  segments a second. Four are now secured at once, on threads that reads and writes do not share.
- A narrow graph was spread over threads once it filled an eighth of the memory, as if threads brought more. It fell from
  1.2 M to 30,000 states a second.
