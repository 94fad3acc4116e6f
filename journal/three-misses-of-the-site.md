# Three misses: the leader's thread, a lost leader and a stuttering node

[The last entry](the-cost-of-a-lost-node.md) left them. "Busy" figures are single runs on a shared machine, at a load of 25 to 100. "Quiet" ones are three runs on a machine of their own,
but with two or three of these benchmarks side by side. The old code was not run there in turn with the new.

## The leader's thread, with 9,500 tasks waiting

The benchmark flattered us: its tasks had a forced method, and a night's have two runs. It now uses those.

| Step | Busy |
|---|---|
| Old benchmark | 25% |
| New benchmark | 32 to 35% |
| Decide a waiting task's race once, keep its runs in a list, and make no map of demands | 25% |
| Keep a set of the tasks that have begun, and decode a large cluster's packets on the I/O threads | 21 to 22% |

The decoding is moved, not saved. Quiet runs gave 23, 25 and 25%, and 24, 25 and 28% with more beside them. **That is at the quarter, not well under it.**
Dispatching is still half of the profile: about 2 microseconds for each waiting task, five times a second. Ticks take 16%, and reports 14%. An allocator that kept its queue between calls could thus save at most half. It was not built.

## Short jobs when the leader is killed

A log of each step showed the 31 s. A job's last step was queued 5.4 s after the job reached its node, just past its 5 s of priority, and waited 36 s behind the night's models.
Those 5 s now run only while a step waits or works, within 20 s in all. In six quiet runs with 300 kB models the longest job took 4.6 to 6.5 s.

Three more delays were mended, whose gains were not measured alone:

- Answers found during the election were held for the takeover's 2.5 s.
- A worker that had just been referred to the dead leader put off the new one's call.
- Ratis noticed a death after 2 to 3.2 s. `LeaderWatch` stands once the others may vote, if calls to the leader fail at once: after 1.0 and 1.3 s in two logs.
  My first version let both members give way to each other. One election then took 6.5 s, five timeouts, which I put down to their doing so in step. The first by name now stands.

**The 99th percentile did not improve**: 2.9, 4.1 and 4.5 s, and 5.0, 5.8 and 5.9 s with 300 kB. I had expected the election to be most of it. In one busy log it was 1.0 s to stand, 1.1 s until the leader served,
and 2.3 s until all had joined. A member that has never led runs that code cold, on a core that the night fills. In that log, jobs of the night's first seconds also took up to 3.5 s, with no fault.

## A node that runs for 0.1 s in 2

Its heartbeat left before its meter had woken, so the leader heard of the second pause only after the third. The meter now sets off a heartbeat. A client also kept asking such a member, which held one result for 1.7 s; it now asks late members last.

Old and new in turn, busy: named after 5.9, 6.1 and 8.0 s, against 4.0 s three times. The check took 43, 36 and 43 s, against 37 and 33 s in the two new runs that I read.
Quiet, it took 1.05, 1.28 and 1.44 times as long as on three nodes, and the first only because its comparison was slow. **So 1.3 is not held** for a task of half a minute. That allows 8 s:
two pauses take 4, since one must not count, and going back to the checkpoint takes 5 to 6.

## A weak spot of the fault simulation

A further small change, to how a new leader calls its own worker, made seed 180 of `FaultSimulationTest` miss its hour. Its one core was still answering: any change of messages draws other jobs, and these were about an hour of work.
The code before all these changes gives the same message for seeds 571 and 1082. I dropped that change, which promised 0.3 s, and left the test alone.
