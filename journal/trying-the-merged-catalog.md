# Trying the merged catalog on real processes

By a model that wrote none of `catalog`, from the manual, for an hour on a busy machine.

## Method

A seeded script walked through 14 operator's steps on five node processes, while a client submitted jobs and recorded each acknowledgement and result.

| Kind | Steps | Judged |
|---|---|---|
| Promised faults, on 3 or 5 members | Kill, pause, kill all, kill members while they found a group, one old or empty disk, `replace` | No 404 and no changed result at any time, and no stall |
| Anything, from 1 or 3 members | Also restores, `recover` beside a paused majority, `add`, interrupted commands, old connection files, another node's backup. Every third history began on 0.4.0 and was upgraded. | At the end each disk that had been taken out was started on a spare node. Then every acknowledged job must have its right count. |

In 18 histories of the first kind (5,045 jobs) and 23 of the second (1,606 jobs), nothing was lost or changed, and no node ended by itself.

Not tried here: partitions by packet filter, full disks, and changes of secret. The seeded `CatalogHistoryTest` has simulated ones of the first two.

## What the suite found under load

`DamageTest` failed once, on a machine with a load of 100: a member that had caught up held nothing after the other two disks were wiped.
The first guess was a founding that chose the wrong copy. In fact `Replica.hasCaughtUp` went by the end of the log in memory. The member then deleted its old copy, and logged that the
next one may be restarted, before the new entries were synced. One disk's loss is within the promises, so no client could have seen it without a second fault. It now waits for the sync.
`HungDiskTest` holds the sync up, and fails without the change.
