# All work takes turns

**Problem.** On 64 machines, the proofs of 70 revisions held every core for ten minutes, and half of the night never had a turn. Only a search could be suspended.
Two aims pull against each other. Every revision is to get its cheap verdicts first, and a night without hopeless work must get no slower. Nothing tells the two kinds of night apart in time:
a tyre-curing line whose requirements all get proved has no verdict between its 10th and its 22nd second.

## The options

| Option | Judgement |
|---|---|
| End the work at a poll, and take it up from the store | It serves every phase, and needs nothing new on a node. But that line would lose about half of its work in every revision. |
| Learn the patience from a few revisions that are never stopped | It puts dear verdicts before cheap ones as soon as one revision is dear, and a scout costs a quarter of four cores. |
| Park the work, as an attempt that the leader knows | Takeovers, evacuation, deadlines and blame would all need a third state. The memory of 300 parked proofs must be freed at some point anyway. |
| **End the attempt, and let its node keep the work parked if it has room** | Chosen. The leader has one way to take cores in any phase. Parking is a cache, like the tables that a search leaves after a fault. |

Only the last was built. The others were reasoned from that timeline.

## The design

- **Staleness** counts the processor time since the last verdict, in steps of two for proofs and of four for counts. Within one owner, less stale work goes first and takes the cores of staler work. Owners' shares do not change by it.
  The deciders go by their own time. A count goes by its whole job's, or each of its hopeless tasks would have a first turn.
- **Parking.** Proofs, walks and compositions already poll. `StopSignal` holds them there. Nothing is asked of a parked run, since it may hold its own locks. `ParkedRuns` ends the latest whenever the pool would pass half full,
  and the one who asks for memory waits for that. A parked proof of that line took about 13 MB of live heap (four of them, in one look), and is reckoned at 8 MB and 300 times its task.
- A free core goes to a run that is at most one step staler and is parked at that core, before one that is parked elsewhere.
- **Seats.** A job that is set aside gives its driver's seat to an untried one. In a local check it stops counting as open, and if the heap is full it is dropped and read again after all others.
  A job with a time limit keeps its seat, since further jobs would use up its time.
- A proof that has lost cores used to run on with all its threads until their pieces ended. They now rest in turn at their polls. Waiting for a core there could deadlock on a memo's lock.
- A count used to join the deciders after 60 s on the clock. In a night that is now mostly waiting, so it needs 30 s of work too.

## Measured

Two nodes of two threads, as processes on a machine with a load of 30 to 110. Revisions of that line, with `--verdicts-only` and no time limit. Each figure is one run.

| What the hopeless night adds | Revisions | Without, s | With, s | Another owner's search, s |
|---|---|---|---|---|
| The `live` lines, the takt and an undecidable property, before the proofs' own changes of this round | 16 | 76 | Not in 190. All had 366 of 396 after 102 s. | 5 |
| Only the undecidable property | 16 | 124 | 155 (1.26 times) | 8 |
| All three, once `live` could be proved. It then has 114 more verdicts to find. | 12 | 65 | 141 (2.2 times) | 5 |
| The takt and the undecidable property, which is what then stayed open | 16 | 43 | 74 (1.73 times) | 2 |
| **The same, with a patience of 3 s and steps of two,** in place of 5 s and four | 16 | 74 | 92 (1.24 times) | 5 |

The last two rows are not comparable: the machine gave the later one about 0.7 of a core a thread, and the proofs had changed again. So the gain of the shorter turns is not shown alone.
In the last plain night, 15 proofs gave way, and 13 went on where they were. Two began again on the other node, which cost about 15 of 200 processor seconds. One of them had gained a verdict just as it was stopped,
and so was less stale than all that were parked at the free core. The step of tolerance came from that, and was not timed.
No node exited, and no job was marked `STALLED`.

A night without hopeless work: 12 revisions in a local check on two threads, with the commits before and after side by side, once, with the patience of 5 s. It took 78.4 and 78.8 s, and 187 and 190 s of processor time. The quiet machine was taken.
With a heap of 400 MB, which holds six of them, a local check of 14 hopeless revisions had read all after 50 s, and showed 6,972 of their 7,476 verdicts.

## What failed, and wrong guesses

- **I took this for a matter of scheduling alone.** Within one revision, the ladder spent 27 s on lemmas for hopeless goals before the pass that proves a press's cycle. That verdict came after 26 s without them, and after over 75 s with them. No order of revisions mends that. The ladder now gives waits their turns too.
- The first rule let other work yield to any other owner's shorter task. A hundred owners with one composition each then passed the cores round. It now takes a staler victim, or an owner with more cores.
- Letting owners without a core share up to three tasks a core doubled the time of a job of tiny tasks. The bound is two again.
- With work that yields, shared cores stayed shared while other nodes idled. A waiter now takes an idle core whatever the sum says.
- The test with seven compositions still failed once they could yield. The other owner's search, being the only thing that could be saved, was stopped again for the first owner's untried jobs.

Three tests had pinned that work is never stopped. `DecidingTasksTest.aNightKeepsAllCoresOfOneNodeBusy` and `SchedulingTest.aShortJobPassesCompositionsOfManyOwners...` now count the attempts that lose work, with the same bounds.
`AllocatorTest.theCriticalPathIsNotSuspended...` still spares the critical path, and now expects one of the owner's three compositions to yield.

## Left

- Judging, counting of edges and tracing after a search are not parked, since their workers are on several nodes. They go back to the last checkpoint, so they have at least 60 s, and as long as their search took.
- Where nothing can be parked, a dear proof may do up to three times its work, less what it finds in the store.
- A new leader knows no staleness, so each revision has one more first turn.
- A job that wants counts has its 60 s of hopeless count before its deciders compete, as before.
