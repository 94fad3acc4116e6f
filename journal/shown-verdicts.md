# A verdict that was shown stays

## The problem

The [audit](audit-of-0.7.0.md) saw a job show 169 passes and end with 129 open. Only its driver and the leader had held them, both were lost, and the time limit passed while the proofs began again.
Reading the code gave three more ways to the same loss, which need no lost leader. The next driver does not ask for the same spare walks, so it never hears of their findings.
One that starts past the time limit may end before the leader's copy reaches it. And it fails the job if it takes over 2 s to read the model.

## The options

| Option | Verdict |
|---|---|
| The node of the deciders tells the next driver | Not built. It does nothing for a power cut, nor for tasks that have ended. |
| The driver puts its board into the store | Not built. The store may drop a value or be silent for seconds, and a driver past its limit cannot tell that from no value. |
| The whole board goes into the catalog at each change | Not built. A revision of the factory changes about ten times, and each would write all traces again. |
| **Only the new rulings go into the catalog, and the leader shows a verdict once they are durable** | Chosen. Each ruling is written once. The order to drive carries them, so the next driver has them before it sets any timer. |

It costs one write to the catalog for each change of a job's verdicts, and delays them by that sync. A local check keeps none.

Four cases needed a rule each, and have a test:

- A write may become durable after the job has got its next driver. Its verdicts are then not shown.
- A new leader does not go back to a driver that had only been paused, if another has reported rulings that it was not given.
- Past 2 MiB for a job, or without room on the members' disks, no further verdict is shown before the result.
- An overdue job that has shown verdicts waits for a driver, and for its model to be read. It does not if it may be what ends its nodes, since the time limit is the remedy for such a job.

The second rule first compared the drivers' numbers. But a new leader may go back to the first driver, which then shows more, and the leader after it to the second, which lacks that.
A second reader, a model, lost a shown verdict so in the simulation. A driver now says how many parts it has inherited, and is kept only if the others have reported no more.

## On real processes

Three members ran a revision of the full factory without reuse, under a limit of 9 s. All were killed once 1,180 of its 1,561 verdicts had been shown, and started again. One run each:

| | Open when killed | Undecided in the result | Requirements shown to hold, then undecided |
|---|---|---|---|
| Before | 381 | 581 | 6 of 22 |
| After | 381 | 381 | 0 of 22 |

The second reader ran seven more revisions on four nodes, under limits of 10 to 18 s. It killed all nodes, or the leader and the busy ones, once verdicts were shown. No result had more undecided than had been open.

## What is left

A job that ends as `failed`, `cancelled` or `stopped` has [since](bugs/results-ending-loses-shown-verdicts.md) kept what it has shown. Rulings are not carried across an upgrade that mends a rule.
