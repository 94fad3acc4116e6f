# Nights on plants that nobody tuned on

## The question for separate machines

Does a night of 300 revisions of a new plant end on 64 one-core machines that lose one each minute, and where does its time go? If some verdicts stay open, how soon does every revision show the others?
The last such night had 23 results after ten minutes. One machine cannot tell, since it has half the cores, and its proofs share one store and one heap.

## The plants

Models wrote them from the manual alone. The proofs were tuned on the first three, and **nobody saw the last two before these runs.** Each check is cold, with `--verdicts-only`, on a machine of one core. Every figure is one run of 1b3f9cc3.

| Plant | Open before, at 30 to 150 s | Open after 60 s | After 240 s | What is left then |
|---|---|---|---|---|
| Tyre-curing hall | 126 | **None, after 36 and 38 s** | | |
| SMT line | 1,892 | 404 | 108 | Two takts, running empty, and two waits before the oven |
| Dairy | 1,165 | 585 | 135 | The takt, which came at about that time in another run; running dry, one wait and one invariant |
| Battery line, 3,082 verdicts | About 550 | 81 | 81 | The takt, running empty, the home state, and deadlock and standstill in half of the modes |
| Sawmill, 3,116 verdicts | About 785 | 703 | 543 | Waits and takts, two invariants, deadlock, standstill, and `live` |

So the aim of 60 s is met on one plant of five, and **the other four's nights do not end** without a time limit. The rules carried over to one unseen plant and hardly to the other. Nobody has looked at why.

## The nights on 64 machines

300 revisions, `submit --verdicts-only`, three named members. One machine lost its power for 10 s each minute, in the first night also the one that had led at the start. The second night followed on the same nodes.
The hall's revisions each change two times, and have no planted mistake. The limit is the jobs' processor time, spread over 64 cores.

| | The hall | The battery line |
|---|---|---|
| **The night** (aim: 300 s) | **226 s,** all wholly decided | **Stopped at 420 s,** with 73 ended, none of them wholly decided |
| The limit | 101 s | None is known |
| `submit` had returned | 50 s, with its first start | 18 s |
| Half, 90% and all of the revisions had ended | 169, 207, 226 s | |
| They had shown their last pass | 142, 188, 207 s | 64, 106, 151 s |
| Half, 90% and all machines had their last busy second | 220, 226, 227 s | All were busy to the end |
| Up to 207 and 151 s: programs, kernel, disk, stolen, idle | 64, 6, 0, 3, 26% | 87, 6, 0, 4, 4% |
| Sent | 13.7 GB | 3.5 GB |
| Restarts of tasks | 13 | 16 |
| Another owner's search of 1.3e8 states, sent at 60 s | 49 s | 38 s |

The hall's idle quarter is about the time before `submit` returned. Its last revision waited 99 s for cores, and then took eight times the usual processor time. I did not find out why.
The earlier night of such a plant had 23 results after ten minutes, and half of its revisions never had a turn. Now each shows what can be proved within 151 s. The logs of 63 machines have no error; the 64th and the client's files were too large to fetch.
60 revisions of the battery line had a finding, where 35 have a planted mistake. Each finding has a run that replays. I could not check which revisions they were.

**Not run:** the hall's night on 32 cores, which by these figures would take about four minutes; and 300 revisions with and without a hopeless requirement.

## The factory's night on 32 cores

One `check` with an empty store, on a quiet machine, old and new in turn. Seed 307 was not tuned on, and has 37 planted bugs. The first run of each had a disturbed host, and took 193 and 119 s.

| | f9bc5889 | 14e520ff |
|---|---|---|
| **The night** (aim: 80 s) | 110, 111 s | **101, 102 s** |
| The limit: the jobs' processor time on 32 cores | 74 s | 62 s |
| Half, 90% and 99% had ended | 42-45, 85-89, 91-97 s | 35, 70-72, 83 s |
| The last revision without a bug | 91, 97 s | 76, 79 s |
| Up to the 90%: programs, kernel, disk, idle | 77, 3, 0, 20% | 77, 2, 0, 20% |
| The faulty revisions' part of the processor time | 42-45% | 45% |
| Faulty revisions with other verdicts open | 7 | **13** |
| Their open verdicts | 1,930 | 2,040-2,070 |

**The last were last because they were faulty.** Three began at 24 to 35 s, and then had their 60 s. I take the idle fifth for the collector's pauses, as [before](where-the-time-goes.md), but did not measure that again.
More faulty revisions now keep some verdicts open. I suppose that is since their minute now falls into the busy part of the night, and the disturbed run of the old build had 13 too.

| Change | Its gain alone |
|---|---|
| A driver replays a sent failure only if it is shorter than its own, and takes each interim answer once | That was a tenth of all samples. It was not timed alone. |
| Turns, and the first new proofs, with the row above | **A loss:** 114 s for 91, on seed 211. Four equal faulty revisions began at 52 s. |
| A local night is read 16 models a thread ahead, and not 4 | Not timed alone. With the later mends of the proofs it turned that loss into the table above. |

## What stands in the way

1. **Verdicts that no rule proves.** One is enough to keep a night from ending. Running empty is open on all four plants, and needs a measure that falls.
2. **A faulty revision's minute.** Its proofs mostly gain nothing after 15 to 25 s. To end it then would bring the factory to about 80 s, but would take verdicts from the few that need the last pass. I left the promise as it is.
3. **Walks are two fifths of a sound revision,** at about a million moves a second. Their profile is flat: no method has a seventh.
4. **An edit costs three quarters of a cold check,** since a changed time repeats the searches that see it.
