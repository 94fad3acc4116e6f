# Composition and exploration as two scheduled runs

## The problem

On 400 machines, a night with properties was stopped after 200 s with nine compositions left, each on one core, while 97% of the cluster idled ([nights-with-properties.md](nights-with-properties.md)).
One attempt held both methods, and decided from inside whether to ask for more cores. It could not know that they were idle, so it priced them as if they were dear.
Two store lines composed for 105 s, because their forecast said so, and were then explored in 8 s.

I first took all nine for lines that exploration should have had. Seconds on one thread, single runs at 8bf217d9 on a busy machine:

| Full task | States | Composed | Of which the count | Its dearest properties | Explored |
|---|---|---|---|---|---|
| Safety cell, seed 24 | 8.4e9 | 43 | 7 | 14, 18 | A sixth of the states after 100 |
| Its revision r130 | 2.5e10 | 85 | 10 | 33, 37 | A twentieth after 150 |
| Store, seed 24; its r187 | 9e8 | 22; 76 | 17; 19 | 3; 53 | 18; 50 |
| Vehicles in 8 modes, seed 21 | 4.7e8 | 21 | 9 | 6 | Counted after 83 |
| Transfer in 8 modes, seed 26 | 2.1e9 | 84 | 21 | 11, 27, 14 | 21 |
| Controller in 8 modes, seed 21 | 2.4e8 | 86 | 24 | 38, 16 | 17 |
| Rotary table in 8 modes, seed 25 | 3.2e9 | 6 | 2 | 1 | 46 |

So idle cores should go to exploration on some lines, and to further compositions on others. Nobody need know which: they are idle.

## The design

A task has a run for each method, with attempts, failures and remedies for memory of its own. `MethodRace` moved to the leader and reads only their progress. It says which runs are due, and the others share what the allocator leaves.

[choosing-a-method.md](choosing-a-method.md) had rejected this, since a composition cannot be suspended. The options were a new state of an attempt, resting with its memory, or to end the composition that is behind.
I replayed both on that entry's curves of 122 tasks, against the better method alone:

| Replayed | Mean | Sum | Sum on known lines |
|---|---|---|---|
| The loser rests, as before | 1.33 | 1.14 | 1.03 |
| It is ended, and starts again when its share has doubled | 1.37 | 1.14 | 1.03 |
| When it has tripled | 1.38 | 1.13 | 1.03 |
| That without letting a dear composition run until the search has shown its speed | 1.40 | 1.14 | 1.03 |
| That with the leader's usual view, twice a second, for twenty times | 1.73 | 1.17 | 1.03 |
| **Doubled, or as soon as the search proves slow** | 1.37 | 1.16 | 1.03 |
| And a search is expected to get quicker | 1.37 | 1.15 | 1.03 |

So resting buys little, and it went, with the search's pause and its loan of memory. A coordinator reports ten times a second in a composition's first 2 s.
The early restart loses a little here, but without it a made-up task with a slow, steady search missed 1.3 times plus a second.
With 2.5 s of cold start added to each search, the expected quickening takes the sum from 1.40 to 1.33. I tried it after a cold `plc_8` was left to composition in two runs of three, for 24 processor seconds against 14.
It went again, since it cost made-up tasks with a steady search 2.4 and 3.4 times their composition.

Idle cores are not quite free: they share caches, and on a laptop they cost power. So a run that promises nothing starts only when 1,000 core-seconds have gone unused during its task.
One rule then serves 8 threads and 400 machines. Making such runs merely speculative would not do: the allocator gives each of those a core before it widens any group.

Verdicts go through the leader, inside the interim answers that it already held. A store would have served too, but two nodes that add to one stored list lose verdicts.
A run skips a settled property and fills it in afterwards, so neither engine handles another's traces. An attempt after a lost node gets its predecessor's verdicts in the same way.

## On separate machines

**Question:** with cores to spare, which tasks end last in the nights with properties and with 8 modes, and do the further runs shorten them? A sample of revisions on 64 machines leaves as large a part idle as a night on 400.

One run each on 69 one-core machines, at ab8438ec, which also judges more cheaply by composition. Six bases ran together, in 49 to 76 s. Then came every seventh revision of a night:

| Night | Seconds | What ended last |
|---|---|---|
| Properties, seed 21 | 36 | |
| Properties, seed 24: eight of the nine that had been left after 200 s | 97 | A safety cell, composed in 89 s |
| 8 modes, seed 21 | 52 | |
| 8 modes, seed 24 | Two lacked traces at a limit of 110 | A store that jams 1,300 steps deep, judged on one node |
| 8 modes, seed 26, partly beside the next | Two were undecided at 110 | A controller's failing `leads to`, on one or two nodes |
| 8 modes, seed 25 | Two were undecided at 70, and one lacked traces | A supervisor that its base had left to composition, since no core was idle then |

In the tasks that ended last, no further composition won. The log showed two more faults, and an earlier log a third:

| Fault | Change | Its gain alone |
|---|---|---|
| A vehicle line was explored on up to 25 nodes for 70 s. Its composition takes 18 s, and was given up twice. | A group of 8 cores keeps a composition beside it | Not run on machines again |
| Each trace into the store's jam took a backward pass | The first path goes on at random, and later traces are sought along it | Judging and paths on one thread: 117 s for 252, single runs of builds 20 minutes apart |
| Seed 22's transfer line of 4.8e10 states had no end after over 4,000 processor seconds of search. It is composed in 43 s, which its forecast put off for 5,000. | 3% of a long forecast is staked on composition, and more while that leads | Shown only on made-up tasks |

## What further compositions gain

Seconds of the composing thread, alone and as the first of four that start together and share verdicts. Single runs.

| Task | Alone | Of four |
|---|---|---|
| The five revisions of `modes.py`, seed 23, that had ended last | 22, 42, 67, 43, 43 | 18, 30, 44, 32, 33 |
| Two of seed 22 | 43, 83 | 35, 84 |
| A safety cell; vehicles; a controller with a failing response | 15; 26; 117 | 15; 26; 121 |

I had expected 1.6 times and more, from the first table. But judging became cheaper the same day, and each run repeats the count. They stay for the night of modes, whose last tasks they shorten by up to a third.

## What the default costs

Processor seconds of whole commands in cold JVMs, on one thread with an empty store: three runs in turn, at a load of 50 to 100. The engines changed between the commits too.

| Model | 8bf217d9 | Now | Its better method alone | Ratio of the medians |
|---|---|---|---|---|
| `changeover_8` | 11.3 to 12.4 | 11.3 to 12.8 | 10.7 to 12.4 | 1.04 |
| `bottling_8` | 8.2 to 11.5 | 8.3 to 8.4 | 7.1 to 8.6 | 1.06 |
| `plc_8` | 15.0 to 24.3 | 13.2 to 13.9 | 11.6 to 12.2 | 1.13 |
| `fifo_8` | 9.7 to 10.5 | 8.7 to 9.1 | 7.0 to 7.4 | 1.22 |
| `pallets_8` | 22.7 to 30.0 | 18.9 to 24.8 | 17.5 to 17.8 | 1.29 |
| Medium `modes.py`, seed 25 | 13.6 to 18.6 | 19.5 to 21.6 | 13.5 to 14.0 | **1.51** |
| The same when the machine was calmer, and a short search yielded at once | 12.9 to 13.8 | 12.9 to 13.7 | 12.6 to 13.4 | 1.06 |
| `agv_8` | 13.4 to 29.4 | 25.7 to 28.4 | 10.6 to 11.6 | **2.5** |

Known lines were not timed. Their other method starts only beside a forecast of over 50 s, or on idle cores.

## What failed

- **Judging again on more nodes** (1803c09c, reverted). Counted states stay with their owners, and a search ends narrow. I let one that had judged for 10 s ask for 24 nodes, and start again from its last checkpoint.
  On local processes the store then took 147 s on nine for 130 on one, and hardly more processor time, so its states seem never to have been spread. I did not find out why.
  Spread over eight from early on, it took 145 s and 328 processor seconds. The machine was overloaded, and no cluster was free.
- **Aiming a trace at failing states of the first configuration.** The store has none there, and another lost its guided path by it.

## The limits that remain

- **A mistake that exploration must judge.** The store counts in 30 s on one thread, and its first trace takes 70 more; backward passes are 60% of the profile. The controller counts in 19 s and judges its response for 54.
  Both stay on the nodes that counted them, so such a mistake in a line four times as large can miss 3 minutes on any cluster.
- **A near winner.** `agv_8` shows 1.5e6 of its 7e7 states when its trial ends, and is composed 2.5 times as fast as it is explored. No signal that I have tells it from a loser.
- **A changed bound that fails** needs a new trace, and misses its 2 s. For a run-out time of the full line of modes that took 29 s on the busy machine, where the base took 22: 57% for the path from the start, and 15% for the waits.
  Storing such traces in advance would cost every check one for each of 15 bounds. A bound that holds takes 1.0 to 1.9 s. Nine added properties took 2.5 to 11.5 s of the base's 21.7, and the two that fail 6.6 and 9.3, in cold JVMs.
- **Thin switches** are still not cut. [The estimate](sharing-questions.md) stands: at most 2.6 times on a count that is a third of a revision.
