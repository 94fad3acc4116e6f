# A store that follows its nodes

Going from 6 to 18 nodes lost half of the stored results, though every holder was up. A reader asked only a value's two homes among *today's* nodes, and nothing ever
moved a value. So a lost copy was never replaced either. And 32 nodes held everything, 32 GiB in two copies, which large graphs would fill.

## Finding a value before it has moved

Only the last option was built. The others fell on paper.

| Option | Why not, or result |
|---|---|
| Only copy values to their new homes | Each copy is synced. A full store misses for minutes, and each miss may cost a large search. |
| Readers walk on down the ranking past new nodes | In a new cluster all nodes are new, so each miss of a cold night would ask all 32. |
| The leader publishes the former nodes too | A new leader, or a cluster that starts again with more nodes, does not know them. |
| Holders offer the *names* to the new homes, which send readers on and copy at leisure | 40 of 40 configurations are reused after going from 6 to 18 processes. |

With 100,000 values of 1 kB on one node and 31 new ones, all in one process on 3 cores, 300 sampled values could be read after 3.5 s. Copying began at about 10 s, and made 191,497 of the about 194,000 copies by 44 s. That is one run.
Until the offers arrive, a read can still miss.

The home pulls, so two holders never send the same value. The same offers give a value its second copy again, and a round of all values every 10 minutes mends a wiped disk or a file that a read found damaged.

## Traps

- **Deleting the former copy.** Nodes that go by different lists could each count on the other's. So none is deleted. It only becomes the first to be evicted.
- **Repair against eviction.** A full cache would take back from its partner all that it has just evicted. A copy keeps its age, and a home declines what is older than its evictions.
- **Restarts.** Nodes come back one at a time. Copies wait until the list has stood for 6 s; offers do not.

## More than 32 nodes

| Option | Why not, or result |
|---|---|
| All nodes hold everything | With 400 nodes, most small look-ups would need a new link. |
| The leader widens the list as disks fill | A cache always fills in the end, and each step moves values. |
| Pieces of large values go to all nodes | Built. A piece is worth a handshake, and a large graph takes a 400th of its room from each node that holds results, not a 32nd. |

A value's head shrank from 4 MiB to 256 KiB, since heads stay on the 32. The layout for 400 nodes is tested, and hand-overs among 48 in one process. No more than 18 real processes were run.
