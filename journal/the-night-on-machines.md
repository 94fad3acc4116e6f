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
| The store | Sixteen revisions wrote 330 values, nine tenths of them under 50 kB. Small values live on 32 nodes, so a node has no more links for them in a larger cluster. On 400 machines each of those 32 serves about 250 nodes, not 45. |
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

One visit of 21 minutes answered them, with the build of 011166c8. With its start and a rehearsal on five machines it took 171 core-hours. The runs shared the cluster, in the order below.
Each node's load was sampled every 3 s. I read the samples of the three named members and 147 other nodes. The client also asked for the status every 5 s, which added to the leader's load.
A model made these runs and read their logs. **Each figure is one run.**

### The factory night: 84 s, for a target of 180

| Seed | Store and JVMs | Power cuts at 15 and 75 s | `submit`, s | Half answered, s | Nine in ten, s | The night, s | The jobs' processor time, s |
|---|---|---|---|---|---|---|---|
| 4127 | Empty; a minute old | Two workers, of which the first was busy | 10.9 | 30 | 35 | **84** | 4,150 |
| 4128 | As that night left them | The leader, and an idle worker | 7.8 | 14 | 28 | **81** | 3,780 |

These times count from the start of `submit`. `report` counts from each job's own submission, and gives medians of 26 and 12 s.

**The limit is about 70 s,** as forecast: 8 s until the last faulty revision is submitted, 2 s to find its bug, and its 60 s. The processors' limit is 11 s. The last job of the first night lost 12 s more in the rush of the start, before its 60 s began.
So 400 machines are only a seventh quicker than 48. No cut hit the driver of a slow faulty revision, which would still add up to a minute.

All 600 results are `decided`. All 72 planted bugs were found, and no other revision has an open verdict. Of those others, 31 fail the added requirement `hot_part`, which is [really false](where-the-time-goes.md).
One trace of each planted bug and ten of `hot_part` were replayed, and all hold. 24 revisions, 12 of them with a planted bug, were checked again in one local process with the same build. No verdict, value or bound contradicts the cluster's.

| Watched | Seen |
|---|---|
| The leader | **Its core was full for the first 36 s,** and then half to three quarters busy. Its JVM took 33 s in all: 9 s for compilers, 7 s for the scheduler and 5 s for the scheduler's links. The rest went to the machine's tunnels, through which it received 250 MB and sent 240. |
| Shown verdicts as catalog writes | They are not its main load. All of the leader's catalog threads took 7 s, and a follower received 13 MB. But each member's kernel counted 700 to 850 MB of writes a night, and I do not know why. |
| The leader's loss | The next led the catalog after 1 s. Half of the nodes had joined it after 6 s, and 390 after 11 s. No job was answered for 11 s, and `report` counts no restart. |
| Spare walks | 17 and 19 revisions had more than three tasks. Beside their longest, those took a third and a half of the night's processor time. After the first 36 s, at most 90 nodes were busy. All 15 late ejectors were wholly decided, where one core had left 440 verdicts open. The ten short watchdogs kept 261 open each, and four of nine missing interlocks 8 or 24. |
| The nodes with small store values | I saw 14 of the 32. Each had about 230 more links and received 30 to 60 MB. One without a task took 3 to 4 s of its core in the second night. They are far from a limit. |
| Cold JVMs | In the first night a node's compilers took 8 s on average, and in the second 2 s. A revision without a planted bug needed a median of 8 and 5 s of its thread, and was answered 24 and 11 s after its submission. |

I had taken the cold JVMs for a matter of some seconds. Together with the full leader and the empty store they double the median. These runs cannot tell the three apart.

### One search: all three targets are missed

The seconds are those of the whole command, of which the client takes 0.9. The limit is the owners' busy time shared evenly, with no start and no waiting. All counts of states and edges are the known ones.

| Search | Target, s | Seconds | Busy seconds | Limit, s | Where the rest went |
|---|---|---|---|---|---|
| Kanban 11, `--spread 390` | 6 | 13.1 | 1,310 | 3.4 | It was the cluster's first wide search, and had 3e4 states after 5 s. I suppose that it was dialling its links. |
| Again | 6 | **9.2** | 820 | 2.1 | The start, and the slowest owner. One machine had 40% of the usual speed, and would need 5 s for its part. |
| Again | 6 | 22.5 | 1,280 | 3.3 | After 10 s it had 99.97% of the states and an empty frontier. It stood for over 5 s, until a machine was named slow. That one and another were dropped, and the repair took 6.7 s. |
| Kanban 11, by default | 6 | 15.3, 14.2, 15.3 | 940 to 1,300 | 2.4 to 3.3 | It began on one node, and got 395 after 0.8 s. But after 5 s it had 1.5e7 states at most, where the last two runs above had over 1e9. |
| Vehicles on 128 | 8 | 17.2 | 870 | 6.8 | After 5 s it had 0.5% of the states. |
| Pallets on 128 | 20 | 36.4 | 2,280 | 17.8 | The first 4% of the states took 10 s, and the last 6% and the count 10 s more. |

So 390 machines are at best 30% quicker than the 13 s of [128](scaling-untimed-searches.md). Among so many, some machine is named slow about every 10 s, and each search waits for it.
Growing from one node to all costs about 5 s, which is the first thing to mend here.

### The full line of modes in milliseconds: not counted

The command was `check --no-reuse --method zones --spread 390`, on the line without its properties.

| After, s | 26 | 52 | 104 | 155 | 207 |
|---|---|---|---|---|---|
| Zones, in millions | 45 | 127 | 288 | 450 | 697 |
| Processor seconds | 1,270 | 3,270 | 7,560 | 13,190 | 19,400 |
| The fullest node, in MiB of 2,325 | 140 | 340 | 610 | 1,050 | 1,350 |

I stopped it there, while its frontier was still growing. **The rate is 3.4 million zones a second,** which would make 20 minutes for the [estimated 4 billion](zones.md), before the count. The target is 10. Memory would end sooner, at about 1.2 billion.

A zone cost 28 µs, as on 16 machines. At that cost 390 cores could find 14 million a second, but the owners waited for 71% of their time. The count rose in steps, and stood nearly still for up to 15 s between them.
In its first 92 s the search was also stopped five times, each beside a machine that was named slow. So 390 cores are only 2.4 times as quick as 56 were.

### The nights in tenths: one meets 60 s, and one is slower than under 0.5.0

The figures of 0.5.0 are [single runs on other machines](timing-0.5.0.md). Release 0.6.0 writes the same nights, byte for byte, but has not run them on 400 machines. The limit is the processor time shared among 395 nodes.

| Night | 0.5.0: yesterday; the night, s | Now | Answered within 60 s | Processor seconds | Limit, s |
|---|---|---|---|---|---|
| `modes`, 34 | 12; 62 | 19; **59** | 300 | 7,700 | 19 |
| `lines`, 34 | 50; 179 | 44; **2 left at 200** | 233 | 30,100 so far | 76 |
| `lines`, 35 | 21; 3 left at 200 | 22; **2 left at 200** | 284 | 7,500 so far | 19 |

Every result that ended is complete with nothing undecided, but for two revisions that are invalid on purpose.

- **Modes.** The last revision's composition got helpers after 38 s, and one of those answered in 15 s.
- **Lines, 34** is short of processors: nearly all nodes were busy for 110 s, so 60 s is out of reach at this cost of a state. The last two pallet loops were searched on 5 to 8 nodes in about 70 s, and then judged on 8 or 9 while more and more nodes idled.
  One of them lost a node after 52 s of judging, and was loaded again. The other met no fault, and was still judging after 105 s.
- **Lines, 35** had answered all but two controllers after 96 s. Their searches are narrow, and waited for 89% of their time at the end. Their compositions were further, with 2.2e9 and 2.7e9 states after about 130 processor seconds on one core.
  One of these searches lost a node, and **had no attempt for 61 s while 370 nodes idled,** until another node was lost. See below.

Ten of these results, with each night's yesterday, were computed again by 0.6.0 on one machine. All counts, verdicts and values are equal.

**One of them is slower than under 0.6.0.** On three threads of an overloaded machine, yesterday of `lines`, 34 took 0.6.0 357 and 382 processor seconds. This build took 543, and was stopped at 698 in its second run.
In most of ten samples of a third run, walks or proofs had one thread, a composition one, and the search only the last. That is not mended, and I do not know how much of the slower night it explains.

### A search on idle nodes never came back from a loss

That search had only idle nodes, since its composition led. A task started nothing on idle cores once any node had been lost under it, and a search that does not run can never clear itself. The next power cut excused it by chance.
A group is hit by the faults of all its nodes, so its first four silent losses are not held against it elsewhere. Now they are not here either. `RivalRunsTest` shows that the search goes on, and that a fifth loss in a row ends that.
The mend has not run on machines. It would hardly have ended that night in time: the search had under half of the states that its composition knew.
