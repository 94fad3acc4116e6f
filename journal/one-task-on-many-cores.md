# One composition on many cores

## The problem

A night lasts as long as its slowest composition, which has one core, while all others idle. Experiments before this work had ruled out a count that is sliced over machines: 64 of them gave 2.3 times for 13 times the work.
What is left is a better order, other ways to count side by side, and properties side by side.

A model wrote and measured all of this, on a machine with more work than cores. Each figure is one run. Trust the work, in millions (M) of the meter's units, more than the seconds.

## The hub on top, and the clocks last

Turning a lifted order upside down put the free-running clocks on top, so the best order of a safety circuit was no candidate. It is now tried after 24M, with 1M for each side.

| Whole command, one thread | Release 0.6.0, measured earlier | Now | Aim |
|---|---|---|---|
| A safety circuit of 4.8e10 states | 85 to 105 s | 39 s | 55 s |
| One with eight modes and six properties | 110 s | 65 s | 65 s |
| One of 8.0e10 states | 351 s | 219 s | 210 s |
| The generated circuit of 1e9 states, with earlier trials | 2,102 polls | 1,296 polls | |

Every other long count pays 3M for the trial.

## Plain nets

A thousand philosophers were counted in a second, and then no search found their deadlock. `GreedyWalk` does: over 60 s became 5.4 s.
A line of a thousand buffers spent its time in `PlaceConcurrency`, whose sweeps now follow the flow of tokens: over 60 s became 4.9 s.

## Other ways to count

After 10 s, up to three idle cores count in other ways. The first to finish stores the count, and the others start again from that.

| Until states and edges are known | Usual | Lifted, clocks last | Whole sets | Both |
|---|---|---|---|---|
| The circuit of 4.8e10 states | 1,051M, 43 s | 1,043M, 42 s | 694M, 33 s | 689M, 32 s |
| One of 3.1e11 | 4,563M, 158 s | 2,308M, 74 s | Not run | 1,577M, 70 s |

On twelve node processes, the last of these ways answered the larger circuit after 60 processor seconds of its own.

None of them can be the default. In the earlier experiments, whole sets took 125M for 55M on a pallet loop, and with the clocks last one circuit ran out of memory.
The winning way is not remembered for the next revision. Only this is: that the usual order has stood its trials on a line of several products, which [spares them](lemmas-for-clusters-of-modes.md).

## Properties side by side

The count is stored as [lemmas](lemmas-for-clusters-of-modes.md) before any property is judged, and a note says so. A further composition is an ordinary one that finds every cluster unchanged, so there is no second way to load a count.
Without the note it counts by itself, so its loss or the store's costs only time.

Eight compositions ran in one process, in step by their work:

| A line of 40 modes with two failing properties | From the count to all verdicts | To the end, with traces |
|---|---|---|
| One composition | 573M | 789M |
| Eight | 267M | 531M |

Each needs 35M to load, and 65M to rule out loops without time. The dearest property then takes 135M, and one trace 160M. So the gain is 2.1 times for the verdicts, and 1.24 for the whole check of 1,320M.

On nine node processes with a load of 60 on 32 cores, three slow revisions took 50, 73 and 100 s, far from the hoped-for 17, 42 and 60. The processes had about two thirds of a core each. That run showed three mistakes of mine, and was not repeated after their mends:

- A refuted property is not *settled* until it has its trace, so every composition judged all refuted ones again. They are the dearest.
- Each composition sorted its share by cost, so all of them began with the same kind.
- One lost node ended all further compositions of the task, and so did a first composition that stalled. That is when they are worth most.

A fourth revision had the right counts although two busy nodes were killed while it was judged.

**The question for separate machines:** were those times the load's, or the design's? On nine one-core workers beside three members, the three took **35, 49 and 60 s**, one after another, in one run. The first met cold code: its helpers had 10 s of processor time in 17, and the compilers the rest.

| Revision | Until it judges | From then on | Answered by | Aim |
|---|---|---|---|---|
| 40 modes, 4 properties fail | 16 s | 19 s | The first composition | 17 s |
| Eight modes, six properties | 19 s | 30 s | A further one | 42 s |
| 40 modes with wide windows, 3 fail | 34 s | 26 s | A further one | 60 s |

**What limits them** shows when eight compositions run in step by their work, with the [cheaper recounts](lemmas-for-clusters-of-modes.md#fewer-walks-over-the-diagrams):

| Revision | Counted at | All verdicts at | Ends at | With traces at once |
|---|---|---|---|---|
| 40 modes, 4 properties fail | 308M | 467M | 591M | 579M |
| 40 modes with wide windows, 3 fail | 792M | 1,106M | 1,171M | 1,150M |

So the count, which has one core, is a half to two thirds. On those machines the first line's count alone took 14 s of the 17 that were hoped for. After the count, the second line now needs 379M, where it needed 531M; the run on separate machines came before that.
I had expected much from letting a further composition trace a refuted property at once, while it has the sets, and not judge it a second time. It gained 2%, so it is out again; commit 06c35ac5 has it.

## Help only for long compositions

Further compositions began to judge after 3 s and to count after 10 s. A full revision of the line with 40 modes needs 14 s in all, so seven of them loaded its count just before it ended. A second model moved those times to 20 s and 15 s.
A way that is twice as fast and begins at 10 s overtakes only a count of over 20 s, and each judge needs about 100M before its first property. One revision on 8 threads of a quiet machine, three runs each:

| | Wall, s | Processor, s | Of that, compositions | Proofs and walks | Compilers |
|---|---|---|---|---|---|
| Release 0.6.0, six runs | 15 to 18 | 34 to 41 | 13 to 15 | None | 14 to 18 |
| After 3 s and 10 s | 14 to 16 | 77 to 91 | 31 to 39 | 5 to 10 | 28 to 32 |
| After 20 s and 15 s | 16 to 20 | 62 to 75 | 13 to 17 | 7 to 14 | 28 to 30 |

In the same runs the earlier setting was 0.6 to 2.3 s ahead of 0.6.0, and the new one is level with it or up to 1.3 s behind. So the help cost 20 processor seconds for one or two of wall time. What still exceeds 0.6.0 is the [deciders' trial](deciders-beside-a-count.md) and compiling it.
The help of the three slow revisions above now starts up to 5 s later.

They were run again with 1380f431, three times, on nine workers and three members that were processes on one machine, each on a core of its own. Each cluster was new, and was warmed only by one medium line. Other cores were busy.

| Revision | Seconds | Aim |
|---|---|---|
| 40 modes, 4 properties fail | **42, 39, 37** | 17 |
| Eight modes, six properties | **49, 50, 45** | 42 |
| 40 modes with wide windows, 3 fail | 49, 47, 49 | 60 |

The counts, and the numbers of failing properties, were the known ones. Only the third meets its aim.

## What is left

- An explored task's properties are still judged only by the owners of its states.
- `changeover_7` is sometimes slow, in release 0.6.0 too: 16 to 19 processor seconds for 10. In a cold process its composition has not counted after 1.2 s, so it is given up, and the search answers.
  When it is not given up, `changeover_7` and `changeover_8` take 12 to 24% more than in 0.6.0. The composing thread of the latter has 472 samples for 459, and the walks add 18 of 642.
  A second model measured the threads of `changeover_8`, three runs each on a loaded machine: 16.4 to 17.8 s for 13.6 to 14.2. The compilers take 1.3 s more, storing the lemmas 0.6, the collector 0.6, and composing 0.3.
  The deciders are not the cause: their walks have 8 of 582 samples. With `--no-reuse` it is explored, in 13.6 to 13.9 s for 11.8 to 13.0, and that difference is the compilers' too. `safety_8` took 6.0 to 6.2 s for 5.7 to 5.9.
