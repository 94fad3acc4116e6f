# Verdicts before counts

## The problem

A check gave its verdicts only once every state was counted. A line of 40 modes in milliseconds has too many states for that, so it got no verdict at all, although walks and proofs on interfaces can decide it in seconds.
Those *deciders* needed a way into a job: cores and memory from the scheduler, a way to survive a lost node, and a result that tells what was proved and what is open. Checks that the count answers quickly were not to get slower.

## One board for all deciders

`ModelQuestions` lists all that a check judges, and deciders post to a `Board`. Every question has the form "no run reaches this": a proof passes it, and a real run fails it. "Is this mode entered?" and "does the trigger ever come?" are asked in that form too, so the board has one rule for all.
The board replays a failure before it takes it, and the job's driver replays it again. If a run contradicts a proof, the board drops **all** proofs, since they may share the wrong step.

The result is worded by the classes that word a count's. On 300 random models, a decider that lists all states gives the count's findings, and each of the count's warnings is either given or named as unjudged (`DecidedResultTest`).

## Where the deciders run

| Option | For | Against |
|---|---|---|
| In the job's driver, on cores lent by the scheduler | The model is already parsed there. | Jobs are driven on at most 48 nodes, so 400 nodes would not be used. The old model that all revisions are compared with would be decided by each of them at once. |
| A task that carries the model's files | Small | The gate checks derived models, which have no files. |
| A canonical task | A renamed revision would be found in the store. | It drops the stations' names and the required events, which the proofs and the result need. |
| **A task that carries the parsed model** | Shared, retried, preempted and adopted by a new leader like any other | It needs a format. |

Only the last was built; the others were reasoned. CBOR would write the formulas and transitions that modes share as a tree. `ModelBytes` writes each distinct value once.
The full factory takes 152 kB, 0.33 s to write and 0.14 s to read in a cold JVM, beside 0.94 s for parsing it. The same bytes without the files and lines, and with the build's version, are the key of the stored board.

The task runs in a composition's lane, which already has no checkpoints. It grows only on its first node. Its board travels as its interim answer, so a later attempt starts with the failures that a lost one had found.

## When they start

With `--verdicts-only` they start at once. A count starts beside them if the model has at most 100 transitions or no delay over 20 units, and otherwise when they leave something open, or after 60 s. These numbers are guesses, and were not tuned.
The count that starts after 60 s is speculative until the deciders end. At first it was needed at once, and its five hopeless searches then shared two cores with the deciders. Locally it would also have kept them for ever from a second try with the machine's memory.
The price is that on one core such a count waits for the deciders' budget to end. That choice was reasoned, and not timed.

Where counts are wanted, the first design started the deciders after 2 s as a speculative task. That was a wrong guess: the allocator gives a speculative task a core *before* it widens a search, so the deciders took cores from the end of a night.
41 small revisions in tenths on 16 threads, with walks as the only deciders, timed in turn:

| | Wall time, s |
|---|---|
| Without deciders | 17.3, 19.6, 16.3 |
| Speculative after 2 s | 18.8, 19.5, 17.2 |

Now they start after 5 s, and get only cores that no run can use. They become needed once the job's running tasks have had 60 s of processor time, at a quarter of the time limit, or when the count meets a limit.
The same night with all deciders, against release 0.6.0, in turn on a quiet machine:

| | Wall time, s | Processor time, s |
|---|---|---|
| 0.6.0 | 16.2, 15.7, 14.2 | 286, 295, 275 |
| With deciders on idle cores (bbc3da14) | 15.8, 13.6, 14.3 | 273, 270, 258 |

So it has not become slower. The commits differ in much else, so this is no measure of the deciders alone. A night whose revisions pass the minute was not timed.

A faulty revision gets 60 s for its other verdicts. Its count is speculative, so that a night's faulty revisions do not take the cores of those that have no verdict yet.

## A count that meets a limit

The result is then always `decided`, even if nothing was decided. Making that depend on what the deciders had reached would have made the status depend on timing. The groups of modes that were counted keep their counts and verdicts (`PartialCount`).
An unbounded model, a defect and a full heap on the driver's node still give `failed`: the first two are no limits, and the last is retried elsewhere.

Tests in four classes expected `failed` at a limit. `ClusterJobTest`, `NodeTest` and `MorningTest.aTimeLimitEndsACheck` now expect the same error in a decided result. `ExtremeJobsTest` holds a decided result against the complete one.
`MorningTest.aTimeLimitKeepsWhatTheSearchHasMet` keeps its assertions and adds `--keep-graph`, since a walk would otherwise find the violation that the search is to keep.

A second model, which had not written them, has checked these changes:

| Test | Judgement |
|---|---|
| `ClusterJobTest`, both of `NodeTest`, `aTimeLimitEndsACheck` | As strict. Each still demands the same error, and a query still fails. |
| `ExtremeJobsTest` | As strict: no finding is false, and each true one is found or undecided. |
| `aTimeLimitKeepsWhatTheSearchHasMet` | As strict for the search. But with `--keep-graph` the result is `failed`, so nothing showed that a *decided* result keeps what only the search has met. `DecidingDriverTest` now does. |
| `scripts/check-published-answers` | It took a decided result of an unbounded net without reading its verdict. It now compares a deadlock with the published one. |

## What a tester found

That model then used the product on the full factory, locally and on three node processes.

| Finding | Cause | Change |
|---|---|---|
| After one check with `--memory 8m`, a check with 2 GB left 361 verdicts open until its time limit of 100 s. | A proof that is refused memory just gives no answer. So the deciders had "run to their ends", and their board was stored as all that can be decided. Memory that other tasks hold would do the same. | An account remembers the refusals of all that descend from it. Such a run is not stored, and the scheduler tries it with more room. It gets a node to itself or a larger one, but no try on disk. The second check takes 15 s. |
| After a node was lost, a revision of 15 s on two cores still had 129 verdicts open after 155 s on one. | The next attempt began with the lost one's passes. The proofs skip what is passed, and take as lemmas only the invariants that they have proved themselves. Cut off after 5 s and resumed in one process, they had closed 48 of 381 questions after 35 s. | A later attempt starts from the real runs alone, and adds the passes at its end. It finds the finished proofs in the store. With a node killed after 9 s and `--no-reuse`, the revision takes 26 s. |
| `status` showed no memory for the deciders. | Each search has an account of its own. | The progress shows the sum of those. |
| The same model under another path, as `--against` may name it, was decided again: 3.2 s in place of 1.5 s for the small line. | The key held the files' names. The first guess, a job that ends before its walks, was wrong, and so was the second, sets whose order differs between processes. | The key leaves out files and lines, so a revision that only restores an earlier one, or edits comments, is a hit too. |
| A stored pass that a count had contradicted passed the next `--verdicts-only` again. A count of under 5 s was not compared at all. Both were found by reading, and shown with a decider that lies. | The deciders had not started, and nothing withdrew their entry. | A count with a finding looks up the stored board. A contradiction is stored, and that model is counted from then on. A quick count without a finding still skips the look-up, since it can show no false pass. |
| `--fail-fast` on a small faulty line in milliseconds counted it to the end, in 17 s. | Its two threads were never idle, so no walk ran. | With `--fail-fast` the deciders are needed after 5 s. It stops after 9 s, in one run on a busy machine. |

One run of a night had lacked a verdict. It happened again in one of the three runs of 0.6.0 above, with "Index 0 out of bounds for length 0". That is the message of the interim answer without verdicts which b9c39362 mends, and a borrower reads such an answer every 2 s. No stack was kept, so the match is by the message alone.

No fault was found in these: 47 small models forced to a decided result by `--max-states 1`, against their counts; an unbounded model; JUnit; a heap of 120 MB; a store with every file cut short or with flipped bits; three results that 0.6.0 had stored; a cancellation; a leader killed while the deciders ran.

## Under a short time limit

With `--against` and a limit of 8 s on two threads, the small line in milliseconds got 65 undecided requirements. Four counts had the cores, and one that is judging cannot be suspended.
Letting needed deciders go first in the allocator would not have been enough: they need most of that time themselves, and started only after a quarter of it.
So with 30 s or less, the deciders of a model that is not quick to count are needed at once, and its count is speculative until they end or half the time is gone.
With a limit of 12 s on two cores of a busy machine, one run each, 65 undecided became 0. The result is then `decided` without counts, where it had counts and few verdicts. The 30 s are a guess.

## Counting only what is open

One open verdict cost a count of the whole model with all its claims, so a mode that was too large to count kept a small one from its verdict.

| Option | Why not, or why |
|---|---|
| Check a smaller model, without the other modes | In a ring of modes, each leads to the one in question |
| Mask the proved claims, and fill them into a `complete` result | It still counts every group, and asks again for lost events and cycles |
| **Narrow the job's plan, and post its verdicts to the board** | Chosen, as `CountFocus`. The board already took those of a count at its limit. |

The plan drops the other groups once it knows where the wanted ones are entered, which its probes mostly show at once. A claim about the whole graph needs all groups, but no other claim is judged.
If the focused count leaves something open without having met a limit, a whole check follows. That happens if it contradicts a proof on its way.
The price is that the proved claims are no longer compared with that count. Where most questions are open, the whole model is counted as before.

On 600 random models, one random claim got the verdict of the whole check, and no other claim got any (`CountFocusTest`). The gain was not timed on a plant.
Two tests of `DecidingDriverTest` took the status `complete` as the sign that a count had run. They now look at how the open property was decided.

A second model read this, and found three faults, none of which 700 random models showed:
- **A false pass of `no_standstill`,** also in a count at its limit. If no search can tell whether a mode ever moves, the modes that switch to it stay in doubt, provided that it is entered.
  A partial count took only the entries of the same answer for entered. It now takes all that are not ruled out.
- A time lock that a focused count had met was left out, so it took a whole count to tell of it.
- What a focused count had found was forgotten once a whole count followed. The model then did not count as faulty, and waited for that count without end.

## Bugs first, and only once

A revision whose deciders have not been heard of after 2 s asks for a tenth of the first walks as a task of its own. It is short enough for the allocator to let it share a core.
Splitting the whole first slice off would have put a second task, and its board, on the path of every lone edit. The 60 s of a faulty revision start only when its proofs do.
This reaches only the revisions that a check has read, about four for each thread, so a long local night still tells its last bugs late. No whole night was timed with it.
On three nodes of one thread, with eleven full revisions of about 13 s each, all five bugs were told within 10 s, in one run.

A faulty revision that is cut off stores its board. The next check of it waits 2 s after its first finding, and not 60. The entry lasts a day, since the first check may have had few cores.

## Outside the proofs

Samples of a planted bug's command, on a busy machine, gave these shares of its time:

| Part | Share | Change |
|---|---|---|
| Start and preloading | 18% | |
| Parsing | 20% | |
| The model's bytes, written three times and read once | 17% | The task now leaves out files and lines, so its bytes are its key too. Equal revisions in different folders also share a running task. |
| Walks, up to the first failure | 15% | |
| Warnings, which a stopped result does not show | 8% | They are made only for a whole result |
| Parsing again for the report | 9% | It takes the first model, if the collector has left that |

Together, on 8 cores of a quiet machine, three revisions three times in turn:

| | Before, s | After, s |
|---|---|---|
| A planted bug with `--fail-fast` (target: 2) | Median 2.23, from 1.66 to 2.52 | 1.99, from 1.65 to 2.21 |
| An edit (target: 5) | 5.59, from 5.08 to 6.58 | 6.00, from 4.64 to 6.58 |

Both differences are within the spread, although the shares had promised a quarter. The changes were not timed alone. An edit's time is in the proofs.

## Measured

The full factory in milliseconds with `--verdicts-only`, on a quiet machine, three runs each:

| Work | Time |
|---|---|
| Cold, 8 threads | 7.1 to 8.0 s |
| An edit after its parent, 8 threads | 5.7 to 6.8 s |
| A revision that was decided before | 1.6 to 1.8 s |
| 64 revisions, 32 threads | 59 had ended after 110 s. Five had not after 125 s. In the one that was looked at, no proof decides the takt, and its count is out of reach. |

On four node processes of one thread each, five revisions and their old model took 57 s, although a node was killed while it decided one.
In the scheduler's simulation, 300 tasks of 15 s take under 176 s on one node of 32 cores, and under 60 s on 400 nodes of one core of which about 20 are killed (`DecidingTasksTest`).

## Not done

The search and composition were not put behind a common `Solver` interface. Zones became a kind of clock set, and the deciders take a whole model, so it would have had no third user.
A focused count still seeks deadlocks, standstills and time locks that are proved absent. Leaving them out would change its task, and so miss a stored count. An open `no_event_lost` or denied warning takes a whole check.
A focused count that starts beside slow deciders keeps its first focus, though they may close more meanwhile.
