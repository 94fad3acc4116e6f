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
