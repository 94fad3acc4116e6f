# Keeping results on disk, for their whole retention

All figures are from one machine of 32 cores under a load of 40 to 80 from other work. Times on the clock are therefore upper
bounds. Processor times varied by about a tenth between runs.

## The problem

The catalog was a map on every member's heap, and each snapshot wrote all of it again. So it was limited to 192 MiB, and made room by
deleting acknowledged results. Job records did not count towards the limit, though each listed a name and a digest for every file: with
2,000 files a job, a member with a heap of 1.2 GB died at 1,969 jobs, and could not lead again. Retention went by the leader's date.

## Where the values go

| Option | Judgement |
|---|---|
| RocksDB | Not tried. It brings a large native library, memory outside the heap, and compaction threads on one-core members. Its snapshots, damage and full disks would each need the same handling around it. |
| H2's MVStore | Not tried. It is one changing file, and Ratis sends files that must not change, so each snapshot would be a whole copy. |
| A file for each value | Not tried. A sync for each value, and a round trip for each when a snapshot is sent. |
| **Unchanging files of 16 MiB, and an index** | Chosen. Values are large, are written once and expire in order, so files empty by themselves. Applying an entry still touches no disk. |

9,000 jobs of 2,000 files, 100 of them edited in each, went into three members with heaps of 1.2 GB in 165 s, with no error and no change
of leader. They take 1.26 GB on each disk. The live heap was 131 MB on the leader and under 78 MB on the others. A wiped member had its copy
again after 23 s, and the whole cluster restarted in 7 s.

What it costs: a start reads every file, and a member that lags behind the log gets the whole snapshot, not the files that it lacks. Old
values no longer heal from memory at the next snapshot, which is why members check one file a minute.

## Thirty nights of 3,000 revisions

The limit of 128 MiB on the leader's heap was reached after 13 such nights. 90,000 jobs were made from a generated night, each compared with its old model, with 2.45 new parts and 10 kB of random bytes for a result.
They took 241 MiB on the leader, against an estimate of 237. After one map took the place of two for the parts, they took 182 MiB. The table's own share fell from 103 to 79 MiB between the two runs, which had different builds of the catalog,
so that change alone gains 35 MiB. The limit is now 320 MiB, within the 768 that a node has beside `--memory`.

A new leader reads every job's two records, in 2.6 to 3.4 s. Nearly half is opening a file for each value, and a fifth is decoding; no one change would halve it, so none was made.
A sole member with `--memory 200m` started on that catalog and answered a check. Three members were not tried at this size.

## How a model's files are stored

A key for each distinct file makes the heap grow with files and not jobs: 900,000 keys in the test above. One value for each model stores
a shared library 9,000 times. So files go into 16 bundles by a checksum of their content, and an edit changes two. The name cannot choose the
bundle, because each revision has its own folder. `JobLedgerTest` holds both extremes to the default limits.

Job records of version 1 are read as they are, since rewriting them would block the leader for minutes. The catalog that had died opens on the
same heap. Each new leader needs 7.5 s to count its 4 million references to files, until those jobs expire.

## Retention

| Option | Judgement |
|---|---|
| The median of the members' dates | A sole member has only one, and one bad time server misleads them all |
| The date and the running time must both be over | A job that ended under a future date would stay for years |
| **Running time alone** | Chosen. It errs only towards keeping. A cluster that is off at night keeps its jobs longer. |

Storing the clock once a minute made a retention of 60 s overrun after a change of leader, so the period now also follows the retention.

## The full disk

Ratis reports a failed write to `notifyLogFailed`, which we did not implement. A follower noticed through the failed append, but a member
that was elected and could not start its file stayed leader for ever. The first attempts to reproduce this failed: closing the old file gives
back its preallocated mebibyte, which is enough for the new one unless the old one was partly used. With a job of 400 kB first, the old code
answered 503 from the first round on, and the new code 200 in five rounds of five.

Not solved: a member with no free block at all cannot start Ratis, so it cannot vouch for another that restarts. With three members that
stalls the catalog until space is freed.

## What a night costs the members

300 revisions of 109 kB, three members on one core each, and nine workers that already hold every task's result, so that the members only
take jobs and record results. Processor seconds, from one run each. The old client sent only the 291 valid models.

| | Before | After |
|---|---|---|
| Members just started: the one that takes the requests, the leader, the third | 6.1, 5.1, 2.9 | 5.5, 4.7, 2.7 |
| A second night, all three together | 8.9 | 7.3 |

A third of the first row is the compiler. `-XX:TieredStopAtLevel=1` lowered its sum from 12.9 to 9.2, but would slow every task that a member
runs. A profile of the leader showed no method of the catalog above 3% of the samples, so nothing was tuned.
