# An answered task started over

Found by the audit, seeds 503 and 505, which a model ran. Tasks without reuse began from nothing a minute or two after they had been answered. No result was wrong.
We first took it for a lost first checkpoint, and blamed the machine's load. Seed 505 showed it again at e965381a, and there each of the four tasks had been answered while the members' disks were full.

**Cause.** Such an answer goes into the catalog, and the task's checkpoints are then deleted. With under 48 MiB free the answer was left out, and the checkpoints went all the same.
Once the leader and the job's driver had both been lost, nothing was left. Reading the code showed four more ways to the same loss.

| Cause | Fix |
|---|---|
| The members' disks are full | An answer of up to 8 KiB is written anyway. For a larger one, the checkpoints stay until the job ends. |
| The leader's 32 MiB of answers are used up | The answer is written all the same, and is read from the catalog when it is asked for. |
| The search ended without a verdict, as at a limit | That ending is written like an answer. |
| Files were deleted before the answer was durable | They stay until it is. |
| A new leader took over a stale attempt at an answered task | It drops that attempt. |

**Test.** `EndedTasksTest` has a case for each. The audit's rule is unchanged. `FenceWatch` now passes over a noted ending that is no answer, as it does for one that is sent.

**Failed attempt.** At first the files of every forgotten run stayed until the catalog had dropped its entries, though only an answer for the catalog needs that.
This changed the messages of nights with reuse, and so their random draws, and two cases of `SimulatedNightTest` failed: a `HEAVY` night took 3.22 times its bound where 3.2 is allowed,
and a `BULKY` one left a task narrow beside idle cores for 7.9 s where 3 s are allowed. Such nights now run as before. Those limits evidently do not hold for every order of events, which was not pursued.

**Cost.** While the members' disks are full, tasks with large answers hold their checkpoints' room until their jobs end. No format or protocol changed.

**Not changed.** With reuse, the answer goes to the store and not to the catalog. If the store could not take it and both leader and driver are lost, the task is repeated, as for any missing stored result.
