# stress-K17

Known before, and made real by the tester `stress`, a model.

## Crashes alone failed a job

**Cause.** A run had one allowance for its whole life, which 30 lost nodes or 60 broken links used up. A job had another of 30 lost drivers. Neither
stopped work that ends its nodes before it had taken the catalog.

**Fix.** A checkpoint with more states than any before renews the allowance. Lost nodes are counted apart, in a `Suspicion` for each run and each job:

| Losses since it made progress | What follows |
|---|---|
| 1 | If it ran on one node and a member is down, it prefers nodes that are no members. |
| 2 | It runs on members only if no other node will do, on as few as it needs, and the leader last. If a member is down, it first waits for a minute. |
| 3 or more | It pauses, from 1 s to a minute, and takes no member while one is down. |
| 30 | It fails. |

A spread task whose attempts break 20 times in a row goes on with one node.

Progress is such a checkpoint, an answer for the job, or living twice as long as it ever had before a loss. Each loss of a node that ran nothing under
suspicion takes one off the count, since it shows that nodes crash anyway. That is what passes the case, whose kills come too fast for any checkpoint.

The first idea was to let a dying node say why. The kernel's killer and a crash of the JVM leave no word, so only the pattern of losses can tell.

The table and the limits below were since replaced: see `bugs/turns-machine-shutdown-stalls-job.md` and `bugs/task-takes-the-majority.md`. The limits of 30 lost nodes and 60 broken attempts stay,
each with a test that is expected to fail. So does that of a local check whose disk stands still (`LocalRunnerTest`).

**Tests.** `CrashingNodesTest`.

**Cost.** Innocent work that loses two nodes between two checkpoints leaves the members' cores unused until its next. If only members are left and one is down, it
waits for a minute, and after a third loss until that member is back or replaced, or another node joins.

**Limits.** The first retry cannot wait, so on three nodes such work takes two members; on four it does so after a minute, unless a node is restarted. Work that ends
all nodes of a wide group at once is not stopped. The counts live in the leader, and start again with the next. To charge inherited work with the missing members
was dropped: it would stall every job for a minute after two of five members are killed.

## A result over 12 MiB failed its job

**Cause.** The case's trace repeats 7 MB of names, further apart than the compressor's window, and a result that was too large became a failure.

**Fix.** A large result or answer is compressed again with a window of 128 MiB, which stores the case's trace whole. One that is still too large loses its
longest traces, each with the reason, and keeps its counts and verdicts. The format is unchanged.

**Tests.** `JobEndingTest`.

## The case's script

Without an argument, `run` breaks in its own set-up, since it gives its second cluster the folder of its first. `run result` and `run kills` both pass.
It names a folder by the number of clusters that are up, and the first has been stopped by then. A copy that names it by the port passes as a whole.
