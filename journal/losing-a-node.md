# Losing a node

## The problem

Killing one of 12 local nodes, or pausing one for 3 s, cost an untimed search 33 and 37 s. And a busy node that was silent for 3 s,
with no fault injected, was given up.

## Causes

Found with `kanban8 --no-reuse --spread 12`, on 12 nodes that shared 4 cores.

- The next checkpoint waited 20 times as long as the last had held the search. That time included the batches that were taken in
  before the cut, and any slow member: 1.3 to 1.9 s, where 0.2 s is usual. So there was no checkpoint for 27 to 39 s. Now the time
  counts from the cut, and the quicker of the last two counts.
- A pause of 3 s is just over the leader's patience, so it cost a restart.
- One run in three failed with "a key lies too far from its home slot". A table that was handing states over counted the keys
  removed from its front as room, and arrivals overfilled its back.

The first guess, the 30 s for which a checkpoint's holder is waited for, was wrong: it never came into play.

Afterwards, against 17 to 18 s without a fault, a kill cost 4 and 9 s and a pause of 3 s cost 10, in single runs. Before, that pause had cost 15 s on
these nodes. The first checkpoint is durable only after about 11 s there, since its files are synced and copied one at a time.

## Telling a pause from a death

| Option | Verdict |
|---|---|
| Wait 8 s for every node | Each lost machine costs 5 s more |
| Patience by the size of the heap | A guess, and no help against swapping or a stopped process |
| Heartbeats from outside the JVM | A second process on every node |
| **Connect to the silent node's port** | The kernel answers for a paused process, and nobody does for a lost machine. Chosen: 8 s if it answers, else 3 s. |
