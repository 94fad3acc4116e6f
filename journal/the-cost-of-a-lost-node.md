# The cost of a lost node, and a sceptic's look at the site's targets

The aim was that a killed or silent machine costs a spread search at most 6.5 s. The cost is the time until the search has its former count again, which `bench model --fault kill` now prints by stage.

## Where the time goes

Two questions needed separate machines: what each stage costs there, and which short probe tells a slow machine from a fast one. 25 one-core machines answered them in 3 core-hours.
Each row is one run, 13 to 19 s into a search with `--spread` on 19 to 24 nodes, after the three changes below.

| Model | Fault | Notice, s | Start and load | Repeat | All |
|---|---|---|---|---|---|
| Pallet loop, as sets | `KILL` | 0.1 | 1.4 | 0.9 | 2.4 |
| | `KILL` | 0.1 | 1.0 | 3.4 | 4.5 |
| | Silence | 2.9 | 1.4 | 3.4 | 7.7 |
| Transfer line, as words | `KILL` | 0.1 | 4.1 | 4.2 | 8.4 |
| | Silence | 3.0 | 3.3 | 9.0 | 15.3 |
| | Silence | 2.6 | 5.4 | 10.1 | 18.1 |

The new attempt starts within 0.1 s of the notice. These groups also went on without the catalog's three members, as `--spread` does after a fault. Repeating is the largest part.

## What was tried

These are single runs on six node processes, at a load of about 55 on 32 cores.

| Option | Alone | Outcome |
|---|---|---|
| Sync and copy eight files at a time, not one | An untimed checkpoint was committed 1.8 to 3.0 s after its cut, for 4.3 s or more | Kept. Before, a kill at 9 s had lost everything. |
| Read each file on a node that holds it | Not measured: on loopback it cannot show | Kept, since it spares one of a file's two journeys |
| After the first, halve the least interval on several nodes | At most 2.5 s less to repeat, and only where a checkpoint holds for under 0.25 s. By arithmetic. | Kept. The limit of 5% of the time still holds. |
| A default interval of 2 s | | Not built. A job's id covers its options, and every search of a few seconds would pay. |
| Write only the markings visited since the last checkpoint, every 3 s | They were 20 to 50% of all. Writing them held a pallet loop and vehicles for 0.4 to 1.1 s each time, a fifth of the search. | Only the writing was built, to time it, and not kept. |
| Give a silent node up after 2 s | 1 s, by arithmetic | Not built. TCP turns an outage of 1.5 s into 3 s of silence, and a mistake costs compositions all their work. |

I expected the changes alone to be a small part of a checkpoint. But markings are visited again and again, the tables must still be gone through, and each piece spells its sets out anew.

## The limit

Writing holds an owner for 5 to 6% of the search's age, and may take 5% of its time. So the next checkpoint comes when the search is 1.5 to 2 times as old, and a loss at the worst moment
repeats a third to a half of it. Loading sets takes twice as long as writing them. **No interval gives a fixed bound.** For a silent machine, 6.5 s leave 2 s to repeat, and checkpoints so close would cost every search a fifth or more.

An untimed search commits every few seconds, but loading is inserting. 4.2e8 states with four edges each took 11 s to load on five nodes, as long as to find on six. 58% of that profile is the visited set, at about 70 ns a state.

Only survivors that keep their tables would bound the cost: 3 s to notice, and one owner's share of the rest. Each would have to keep what it has sent since the checkpoint, with its links' dictionaries. Moves, relayed batches and lent words would have to be undone or replayed. That was not built.

## On a quiet machine

[The manual](../docs/performance.md#short-jobs-and-failing-nodes) has the commands and every run.

| Target | Three runs | |
|---|---|---|
| A straggler is named within 10 s | 3.6 to 6.1 s | Met |
| It costs at most 1.3 times the time without it | At half speed 1.04 to 1.11, at a fifth 1.21 to 1.27, at 0.1 s in 2: 1.31 to 1.54 | Missed for the last. It costs 6 s and then a kill, which a task of 26 s cannot absorb. |
| Short jobs take 1 s at the median, and 3 s at the 99th percentile | At most 0.8 and 2.1 s, also with a node killed. With the leader killed, 2.7 to 4.2 s at the 99th. | Missed for the leader. Its death alone takes 2 to 3.2 s to notice. |
| `TERM` takes a few seconds | 2.2 to 2.6 s | Met |
| `KILL` costs 6.5 s | 4.9 to 6.4 s: 0.2 to notice, 1.3 to 1.8 to load, 3.2 to 4.5 to repeat | Met for this model at 15 s, and not in general |

## A slow machine

Each machine timed seven probes, and then composed a pallet loop twice more. That took 4.3 to 10.1 s, on one model of processor.

| Probe | Correlation with the later checks |
|---|---|
| The meter's chain of multiplications | 0.57 |
| Six independent sums, to feel a neighbour on the same core. This was my guess. | 0.09 |
| Dependent reads in 16 MB | 0.76 |

The third with the quickest reads took 5.7 s on average and 6.5 at most, against 6.4 and 10.1 for all. So `MemoryProbe` now breaks ties between free nodes. It sets none aside, since an idle machine with a large cache would
make its busy equals look sick. What a night gains by it was not measured.

## What else the sceptic found

- **A short job with many tasks.** One of 24 configurations takes 0.3 s alone. Behind a night it took 2.1 and 2.2 s at the median in two runs, since the express lane ran its tasks in a row. Each answer now earns one more guest,
  which gave 1.3 s, in a run whose leader also fell silent. The load was 50 to 70.
- **One job of 300 kB took 28 s** when the leader was killed. Such a job is read out of turn for 5 s from its submission, and an election can use those up. They now count from its arrival on a node. **That did not cure it**: the 99th percentiles were 4.2, 6.9 and 15 s before, and 3.0, 4.9 and 31 s after.
  My next guess is a job that was already on a node, whose 5 s pass there without a leader.
- **A leader that falls silent** held the short jobs of that moment for 2.5 to 6.6 s in that run. A client needs 2 s to give a silent member up.
- **The first command on one core** took 41.2 s, all of it for the start-up caches. They are now made in the background there, and it takes 1.1 s. Making only the command's own cache failed: the client's needs a node to play against.
- **Thirty nights** had no command, and had never run on three members. `bench leader --after` does both. One run took all 90,000 jobs. Three on the quiet machine met my own time limit after 27 or 28 nights, with 1.6 GB on a member.
- **The leader's thread had grown** from 20% to 32 or 33% with 9,500 tasks waiting. A third of its profile was going through each task's runs, of which there can now be two. On the busy machine it took 27 to 30%.
  Dispatching half as often gave 25%, but three simulated nights missed their bounds, so that was dropped. Counting the waiting tasks only for the log's line, and listing runs without streams, gave 25 to 26%, and was kept.
  A quarter is thus just missed. A list of runs that is kept between dispatches would be next.
- `TERM` still costs a composition its work. Letting it run on for the 25 s of grace would lose as much as it saves, without a good forecast.

[A later entry](three-misses-of-the-site.md) has the causes of three of these misses, and newer figures.
