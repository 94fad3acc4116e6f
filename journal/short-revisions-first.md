# Short revisions first, and a quick `submit`

**Problem.** On 32 cores the median of 100 full revisions of the line with 40 modes was answered at over half of the night. The aim was a third, in a night that is no longer.

One machine of 32 cores, an empty store, three runs each. All gave the same counts.

| | Night, s | Median, s | The machine's processor time, s |
|---|---|---|---|
| Before | 95, 94, 103 | 68, 51, 51 | 2,266, 2,644, 2,356 |
| The shortest *job* first, and not the shortest task | 89, 89, 85 | 57, 52, 47 | 2,482, 2,230, 1,737 |
| And tasks learn from their line | 90, 75, 85 | 50, 46, 46 | 1,802, 1,836, 1,760 |

The first two rows were timed in turn, and the third later on a like machine, with other changes of that hour in between.

**Measured last,** with 1380f431 and release 0.6.0 in turn on a quiet machine. The night is `modes.py --seed 1 --revisions 100 --scale full`, in one `check`. The seed of the rows above was not noted.

| | Night, s | First answer, s | Median, s | Processor time, s |
|---|---|---|---|---|
| Release 0.6.0 | 85, 76, 83 | 37, 22, 27 | 60, 46, 53 | 1,785, 2,091, 2,425 |
| 1380f431 | 64, 59, 56 | 20, 23, 20 | 32, 30, 29 | 1,708, 1,522, 1,457 |

All six runs gave the same counts, violated invariants, verdicts and times. Two revisions have typing errors, and the median is that of the other 98. It counts from each revision's submission, up to about 3 s after the command began.
The night and its processor time fell by over a quarter in the middle run. **The median is at half of the night, and misses the aim of a third.** A third would be 19 to 21 s, which is when the first answer comes.

**Wrong guess:** that each revision has many tasks, and that all wait for their last. These revisions have properties of the whole graph, so each is *one* composition of about 20 s. The second row is within the noise.
The order by jobs stays for models with many tasks, which a simulation holds to a median under 0.6 of the night. Counting a job's running tasks against it failed: on the medium line one revision then took 88 s of processor time in place of 9,
probably because its composition waited behind all others while its hopeless search ran.

**The cause.** On an empty store all tasks are asked for before any has ended, so none has a forecast. Each counts as 300 ms, and short tasks may share a core, so twice as many ran as there were cores. Each also tried a search for some seconds.
Now a task without a forecast is taken to need what a running one of its line has had, and the first answer becomes the forecast of the others. That saves a quarter of the processor time. Later revisions also find more in the store: many took 3 to 10 s in place of 20.

**The aim is missed:** the median is at 0.54 to 0.62 of a shorter night. A third would be 25 to 30 s, and the *first* answers come only after 21 to 35 s, since a composition has one thread and the JVM is cold. No order can do better than that.
What is left: the first wave still tries searches beside its compositions.

**One revision that took ten times the others.** A model acting as a tester saw it on the medium line: 68 s of processor time, of which the composition that answered took 1.8 s.
In the cold JVM its first composition had shown 25 states after 1.2 s, and was given up. The next is due after 48 s of search. The others were rescued by their line's first answer,
but the line was a hash of sizes rounded to powers of two, and this revision's clocks summed to 2,115 against 2,010. A revision with one more instance missed it too. So the guess that a composition waited for a core was wrong.
Now lines are told by likeness (`LineShape`), and a composition that was given up within 2 s has a second trial after 8 s of search. The two were not timed apart.
Three full nights with both took 85, 65 and 63 s, with medians of 42, 31 and 32 s, and no revision over 93 s of processor time. Their costliest revisions compose for about 50 s and use idle cores at the end.
Nine medium revisions on two busy cores, where the fault did not show, took 59 to 60 s of processor time against 49 to 51 s. Other changes lay between those builds, and the cause was not looked for.

**Ordering jobs across owners starved large ones.** In a simulation, one owner's job of 40 tasks ended at 619 s, with the night, behind another's 200 shorter jobs. On half of the cores it needs 200 s.
So owners take turns by tasks again, and only each owner's own jobs go shortest first.

A factory night with `--verdicts-only` has one task a revision, with a fixed estimate, so it goes first come, first served, but for [faulty revisions](the-night-on-machines.md#faulty-revisions-start-early).

### Reading further ahead gains nothing

A factory night on a new seed took 114 to 128 s on 32 cores. Its processor time allows 86 s, and its clean revisions end after 86 to 108. The rest is a faulty revision near the end of the list, which is read after 45 to 60 s and then has its minute.
I blamed the limit of four open jobs for each thread, and raised it to 16 for proofs, in the commit "Read a night's revisions further ahead of their proofs, so that faulty ones start early".

| In turn, on a quiet machine | The night, s | The last faulty revision is read after, s |
|---|---|---|
| 4 open jobs a thread | 128, 114, 117 | 59, 46, 48 |
| 16 | 119, 117, 111 | 52, 50, 44 |

**The guess was wrong, and the change is taken back.** The heap sets almost the same limit: an open model is reckoned at 61 MB, and open models may have a quarter of 32 GB, which makes about 130.
To gain the last fifth, a local check would have to walk each model briefly and drop it again, before it orders them. That is not built.

## `submit`

300 revisions of 390 kB took 33 s on two cores. Nine tenths of the samples were in reading each model, after its job existed, only to tell of mistakes early. No part of that reading had over a fifth, so no cache would have brought 5 s.
The first remedy read only the first models, and took 3.5 to 6.6 s. It was taken back: a later invalid model no longer gave exit code 2.

The models were already read on all cores, but a client's serial collector stopped them all. Each model makes some 50 MB of garbage. With the parallel one:

| Cores | Serial, s | Parallel, s |
|---|---|---|
| 24 | 26.0, 23.8 | 3.9 |
| 8 | | 5.2 |
| 2 | | 15.5, 16.0, with a fixed young part of 256 MB |

Two cores miss the aim of 5 s, since reading one model takes about 70 ms.

With 1380f431, the 300 revisions of `generate night --largest 1e7 --seed 8` went to three members that had just started on other cores of the machine. All 300 jobs existed after each run.

| Cores of `submit` | Members | Seconds |
|---|---|---|
| 24 | Eight cores in all, on a quiet machine | 5.6, 4.9, 5.9 |
| 8 | Likewise | 5.8, 5.9, 7.3 |
| 8 | One core each, with other work on other cores | 11.3, 7.9, 7.7 |
| 2 | Likewise | 19.0, 13.6, 13.7 |

**So only one run met the aim.** The 3.9 s above did not recur. The two were not timed in turn, so it is not known whether the build or the setting differs.

## Short checks by day

120 uneven owners, three checks a second, five one-thread nodes on six cores, five such clusters at once.

| | Checks | Median, s | Slowest 1%, s | Slowest, s |
|---|---|---|---|---|
| At the peak | 2,052 | 0.43 | 2.04 | 3.5 |

The earlier 5.2 s was the worst of 162 checks on a busy machine. Nothing was changed for this. The slowest checks need 0.6 to 1.6 s of processor time themselves, on nodes that had just started.

With the leader paused once in each 46 s, on a quiet machine, the slowest 1% of 2,093 checks took 12.4 s. **The aim of 4 s is missed.** A member answered 503 once it knew a new leader,
and the script then waited 10 s for the paused member. `reachline check` took up to 6.3 s around the pause, and about 4 s afterwards while the paused member was the first of its list.
Passing the call on to the new leader gained nothing by itself (12.6 s of 2,047 checks), since that leader serves only some tenths of a second after it is known. The member now asks it for up to a second.
The slowest 1% of 2,085 checks then took 6.4 s. A call that arrives during the election itself still gets 503, about two in three pauses. The others wait 2 to 3 s for the election, and some then wait as long again for their work.
