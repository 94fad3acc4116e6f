# Moving tables

## Problem

On 60 one-core machines, a pallet loop of 1.4e10 states stood still for 20 of its 165 s while shards moved, 13 s of that in one growth from 19 owners to 35.
A moved marking went the way of a successor: it was routed, hashed twice, and put singly into a table that doubled as it filled, over up to three hops.
Its new owner then had to count its edges again, which for most groups meant a further pass at the end. Restoring a checkpoint did the same.

## Decision

A group that goes to one owner goes as pieces of its table (`TablePiece`), and so does every table in a checkpoint. The receiver makes room once, and inserts
256 markings at a time so that their waits for memory overlap. A worker that has read another's piece from a checkpoint passes it on unread. Large batches between rounds
take no hops. The first piece carries the group's counted states and edges, if they are complete. A group that is divided goes marking by marking, and is counted at the end.

That replaces counting the first 262,144 markings on arrival, which was most of the cost of receiving large sets.

One thread hands over all that it has, in processor seconds, on a busy machine. Each figure is the median of three.

| | Send | Receive | Restore | Save |
|---|---|---|---|---|
| Half of the largest pallet loop, 4.5e7 markings: before | 4.3 | 10.3 | 8.9 | 5.9 |
| After | 3.3 | 5.7 | 5.4 | 3.9 |
| Two fifths of the largest transfer line: before | 0.3 | 3.4 | 3.7 | 0.4 |
| After | 0.3 | 0.7 | 0.7 | 0.4 |

On machines, one run each and with a new allocator in between, a first growth of a 1.1e10 loop to 58 owners paused for 2.8 s, where it had paused for 8.9 s.
The two moves did not carry the same amount. The gain of leaving out the hops was not measured by itself.

## Wrong guesses

I expected four times on the pallet loop. Half of what is left is spelling out and interning the sets, which a piece needs whatever its markings cost.

## Not built

- Equal seeds for all tables would let a piece be inserted in the order of its slots. Two senders of one divided group would then fill it in clusters.
- Checkpoints still hold the search, for about a tenth of a giant's time: saving takes 6% of the search's age, however seldom it is done. Copying the tables and
  writing them while the owner waits would double its memory for a while. A log of what changed would need a second format for large sets, which change all the time.
