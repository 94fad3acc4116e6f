# The factory night on separate machines

## The question

The night of 300 revisions in milliseconds takes 107 s in one process on 32 cores. It is to take 180 s on 400 machines of one core, while one is lost each minute.
One machine cannot say what a cold JVM with a single core makes of a revision, what the proofs' look-ups cost when the store is on other machines, or what a lost machine costs them.
So the night runs on 48 such machines: once whole, with a power cut each minute, and once with so few revisions that all start at once, as they will on 400.

The first run left two more: whether its verdicts equal those of one machine, and whether starting faulty revisions early shortens it. So it runs once more on as many machines.

## The runs

The nodes had default settings, an empty store, and under a minute to warm up. A further machine of four cores ran `submit --verdicts-only` and `result --wait`, and the time is that of both. The seed is 123. **Each row is one run.**

| | Revisions | Faults | `submit`, s | Half answered, s | The night, s | The jobs' processor time, s |
|---|---|---|---|---|---|---|
| Before | 300 | A worker's power each minute | 9.3 | 44 | 135 | 2,381 |
| All start at once | 55 | The leader's power, after 10 s | 6.0 | 22 | 82 | 660 |
| Faulty revisions start early, and all members but the leader work | 300 | A worker's power each minute | 9.0 | 37 | **98** | 1,943 |

The last row ran on other machines, which did the same work in a fifth less processor time, and its build had other changes of that hour. So only a part of its gain is the scheduler's.
Its limit is about 75 s: a faulty revision's 60 s, and what it takes to submit it, find its bug and word its result. Its last job took 96 s since a power cut took its driver, whose 60 s began anew.

In that run no verdict contradicted the local night's. All 264 revisions without a finding were wholly decided, and the same 36 were refuted. Fifteen of those had other verdicts open in one of the two nights, or in both.
Three, which are one model with a late ejector, are wholly decided within their 60 s on several cores, and keep 440 verdicts open on one. The verdicts of the first two rows were not compared.

## Faulty revisions start early

The last job of the first run waited 53 s for a core, and then took 74 s. Brief walks had found its bug long before. About 20 of the 36 faulty revisions work for most of their 60 s, and take half of the night's processor time.
Now a finding makes the scheduler expect a minute of a revision's proofs. The allocator already starts a task first once it could not otherwise end with the rest.

| Simulated: 200 revisions on 48 nodes, every tenth of 60 s and the others of 8 s | Half answered, s | The night, s |
|---|---|---|
| First come, first served | 25 | 101 |
| A finding raises the forecast | 33 | 70 |

So the median pays for the night. On few cores the same rule puts the faulty revisions last at first, which serves the median. A local check has read only some revisions at a time, and learns late of the others' bugs.

## What was looked for, for 400 machines

| Worry | Seen |
|---|---|
| Cold JVMs | A first revision took 7 to 13 s of its thread, and 8 to 9 s in the local night. A node's compilers took 33 to 39 s from its start to the night's end. The warm-up practises no proofs. That could save the median some seconds and the night none, so it was left. |
| The one leader | It admitted about 50 jobs a second. After its power cut the next led within a second and took over all running proofs. |
| Equal proofs on many nodes at once | With all revisions starting together, little is found in the store: 12 s a revision, against 6.5 to 8 s. On 400 machines those cores are idle anyway. |
| The store | Sixteen revisions wrote 330 values, nine tenths of them under 50 kB. Small values live on 32 nodes, so a node has no more links for them in a larger cluster. **Not measured:** each of those 32 will then serve about 250 nodes, not 45. |
| A revision's proofs have one core | A clean one needs about 10 s. It shows only in what a faulty one has decided after 60 s. |

On 400 machines no revision waits, so the night should be like the second row: 80 to 95 s, and up to a minute more if a fault hits the driver of a slow faulty revision. That is a forecast. Idle nodes have since come to walk for open verdicts, which these runs lacked.

## A spare core that was passed round

A test that was run on one more node showed an older fault. With six like searches on seven cores, the allocator moved the spare core to another search about every second. Without a forecast a search is judged by its work so far, and it falls behind by its move, so the next always seemed the longest.
Such a search now exchanges sizes with another only if that has twice as much work left. In the simulation, six searches of 1e8 states took 374 s with 408 moves, and now take 111 s with 6. It was not timed on real nodes.

With true forecasts those searches still take 146 s and 77 moves. The same rule for them gave 111 s, but moved four simulated heavy nights by -2% to +1%, which is past the bound of `SimulatedNightTest`.
Five narrower forms of the rule did so too. It was left out, and has a test that is expected to fail. That bound has 0.2% of slack on its two seeds, and two other seeds miss it with either rule.

## On 400 machines

### The questions

1. Does the night end in 180 s on 400 machines, on a seed that nobody tuned on, with a power cut each minute? Three things are new there, and 48 machines cannot show them:
   the leader writes the shown verdicts of 300 running jobs at once, a hundred idle nodes walk for open verdicts, and each of the 32 nodes with small store values serves all the others. What does the leader's loss cost then?
2. Does Kanban 11 take 6 s on 400 machines, and what do the giants' vehicles and pallets take on 128?
3. At what rate do 400 machines search the full line of modes in milliseconds, and would that count it in 10 minutes?
4. Are the three nights in tenths slower than under 0.5.0, whose figures are of 400 machines?
