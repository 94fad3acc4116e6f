# Importing the jobs of a leftover copy

## The problem

A recovery or a restore forks the catalog's history. Release 0.4.0 ranked the forks, and moved the loser to `set-aside`, where nothing read it again.
The archives `*-set-aside.zip` show it for all four releases: after `catalog recover` beside a stopped majority, each denied 3 of 3 results that it had acknowledged.
Jobs and endings never change and are named by digests, so two forks can be merged. This entry is about the merge itself.

## How the leader reads a leftover

| Option | Judgement |
|---|---|
| Copy the folder to the leader | Not built. After each restart of all, every member has a leftover that adds nothing, and one of 1.3 GB takes 23 s to send. |
| A SHA-256 of each value, computed by the holder | Built first. The holder then reads 180,000 values from a cold disk for 90,000 jobs, only to find them equal. |
| **The length and CRC that the index already has** | Chosen. The holder reads no value. Two records of one key are taken for equal wrongly once in 2^32. |

An ending is known by its end record, which has the time to the millisecond and the result's size, so results are not compared. Parts of sources are fetched only when the ledger
says that it lacks them, as for a client's upload. Asking beforehand would race with retention.

A folder's name may come to mean another copy. So a holder names each by a random handle, opens it again before it deletes it, and deletes only if its digest is the one that was read.

## When it is merged

Merging only between two leads would need no second writer in the ledger, but every late leftover would then cost a change of leader. So an importer reads on its own thread,
and hands one job at a time to the ledger's. A new leader builds its scheduler only after the first merge. Otherwise an open job could run, or pass its time limit, while its ending lay in a leftover.

Waiting for every node's answer would add a timeout to each ordinary failover, since the silent node is the old leader. So the wait is 5 s for members and 1 s for former ones after a founding,
and 0.1 s if this node followed a leader within the last 10 s. A leftover whose merge has failed holds up no later leader.

## What is stored

Records are copied byte for byte, since their version tells which rules judged them. Their sequence numbers and uptimes are the other catalog's, so this one's lie beside them,
under `placed-job/` and `placed-end/`. Storing the shift between two clocks was the first plan; storing the shifted reading is the same, and needs no chain when a job is merged twice.
The ended jobs were a queue in order of arrival, and are now a heap, since an imported one may be older than all others.

The leftover's retention is taken before its first job. The other way round, jobs could expire as they arrive, and the leftover would be deleted.

## How it was tested

`CatalogHistoryTest` runs the real catalog, ledger and importer on five nodes, under delayed and lost calls, disks that take no write, restores and recoveries.
Its first form passed 136 of 136 histories, and that meant little: with the import switched off, it still passed 24 of 24. Forks in which a later disk comes back were too rare in 30 steps.
With steps that start a second catalog and bring a later disk back, the same sabotage loses results in 7 of 16. Unharmed, the code then passed 80 of 80.

The first offers were kept in a Guava cache and streamed. Its stream fails when an entry comes or goes meanwhile, which would have ended the node. A test showed that only as a line in its log.
