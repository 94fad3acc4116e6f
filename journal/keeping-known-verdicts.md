# Keeping what is known when a limit falls

Testers found three ways to lose a verdict that had been within reach. Each came from one assumption.

## A time limit while properties are judged

A line of 1,238,443 states, with a limit of twice the time of its count, ended as `failed` with no count and no verdict. A task showed
its interim answer only once *all* claims were judged, since an outcome had no way to lack some.

| Option | Result |
|---|---|
| Count in a task without claims first | Not built: every model with properties would be counted twice |
| Show the interim from the count on, with `Verdict.UNDECIDED` for the claims still to come | Built. The same line ends `complete` at 9 s, with all its states and 4 verdicts. |

`ClaimJudge` tells an observer before each claim, so both methods get it from one place. What followed from it:

- A query adds up the verdicts of its parts, and would have taken an undecided part for 0. It takes no such interim.
- The planner answered with a composed interim when the search failed. With claims left, that would have ended the retries on more nodes, so it does not.
- An attempt that starts again has fewer verdicts than the one before. The fuller interim is now kept, not the later.
- My first plan was to conclude from the interim after a lack of memory too. But the count without claims is cut by configuration and may go to disk, and so finds paths and
  time locks that the first task could not. It still runs. The first task's verdicts stand beside it, and its counts stand in if the second is cut short.

Claims are judged in canonical order, so a slow one can keep a quick one from its verdict.

Tasks have no names. Progress carries the claim's number, and the job adds the name: the driver in a local check, and on a cluster the leader, from the names in the job's request.

## A heap of fixed size

`MemoryPool` held the heap plus the tables off it to one limit, and assumed that the heap would shrink. With `-Xms1g -Xmx1g` the heap alone was over it.
To count only the heap's live bytes would need a full collection for each table, so I did not try it. The pool now lets the tables come on top of the heap's least size,
up to 90% of the machine and at least 384 MiB.

## A data folder that cannot be written

Lost checkpoints were already only a warning. It was the lock file that failed the run. To go on without a lock would still fail each search that needs the disk, so
a temporary folder stands in. It has a random name, since a fixed one in a shared folder could be another user's. So such a check cannot resume, and one that is killed leaves the folder behind.
