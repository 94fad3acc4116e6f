# Short revisions first, and a quick `submit`

**Problem.** On 32 cores the median of 100 full revisions of the line with 40 modes was answered at over half of the night. The aim was a third, in a night that is no longer.

One machine of 32 cores, an empty store, three runs each. All gave the same counts.

| | Night, s | Median, s | The machine's processor time, s |
|---|---|---|---|
| Before | 95, 94, 103 | 68, 51, 51 | 2,266, 2,644, 2,356 |
| The shortest *job* first, and not the shortest task | 89, 89, 85 | 57, 52, 47 | 2,482, 2,230, 1,737 |
| And tasks learn from their line | 90, 75, 85 | 50, 46, 46 | 1,802, 1,836, 1,760 |

The first two rows were timed in turn, and the third later on a like machine, with other changes of that hour in between.

**Wrong guess:** that each revision has many tasks, and that all wait for their last. These revisions have properties of the whole graph, so each is *one* composition of about 20 s. The second row is within the noise.
The order by jobs stays for models with many tasks, which a simulation holds to a median under 0.6 of the night. Counting a job's running tasks against it failed: on the medium line one revision then took 88 s of processor time in place of 9,
probably because its composition waited behind all others while its hopeless search ran.

**The cause.** On an empty store all tasks are asked for before any has ended, so none has a forecast. Each counts as 300 ms, and short tasks may share a core, so twice as many ran as there were cores. Each also tried a search for some seconds.
Now a task without a forecast is taken to need what a running one of its line has had, and the first answer becomes the forecast of the others. That saves a quarter of the processor time. Later revisions also find more in the store: many took 3 to 10 s in place of 20.

**The aim is missed:** the median is at 0.54 to 0.62 of a shorter night. A third would be 25 to 30 s, and the *first* answers come only after 21 to 35 s, since a composition has one thread and the JVM is cold. No order can do better than that.
What is left: the first wave still tries searches beside its compositions. And in two runs one early revision took 127 and 148 s of processor time, probably in a search, and ended the night 9 to 11 s late.

A factory night with `--verdicts-only` has one task a revision, with a fixed estimate, so it goes first come, first served, as before.

## `submit`

300 revisions of 390 kB took 33 s on two cores. Nine tenths of the samples were in reading each model, after its job existed, only to tell of mistakes early. No part of that reading had over a fifth, so no cache would have brought 5 s.
A limit in time would make the exit code depend on the machine. So it reads models up to 400,000 elements in all, and says how many it left out.
On a busy machine, with the JVM held to two processors, they now take 3.5, 5.4 and 6.6 s, with about 9 s of processor time. 300 revisions of the factory take 2.2 to 2.6 s.

## Short checks by day

120 uneven owners, three checks a second, five one-thread nodes on six cores, five such clusters at once.

| | Checks | Median, s | Slowest 1%, s | Slowest, s |
|---|---|---|---|---|
| At the peak | 2,052 | 0.43 | 2.04 | 3.5 |

The earlier 5.2 s was the worst of 162 checks on a busy machine. Nothing was changed for this. The slowest checks need 0.6 to 1.6 s of processor time themselves, on nodes that had just started.

With the leader paused, 567 checks on a busy machine took up to 7.1, 7.4, 13.8 and 17.4 s in four phases. The last two are probably the script's own wait of 10 s for the paused member.
The 7 s match a member's call to the paused leader, which ran to its limit (the 2 s asked for, and 5 s) although another had long been elected. Such a call now ends with 503 as soon as the member knows a new leader.
The gain is not measured: the machine was too busy. So the aim of 4 s is not shown.
