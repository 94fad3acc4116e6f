# Explaining a night

**Problem.** Nothing said what a job waited for or had cost. A search under faults showed the same count for 270 s, and looked well.

## Who counts the cost

The leader sees all attempts, also those that were lost or withdrawn, but only a job's driver writes its result. Writing sums to the catalog would cost a sync for each. So the leader counts, tells the driver before each reply, and a new leader
asks the driver. The cost is stored with the ending's outline, so `report` needs only the list of jobs.

- An attempt reports the time of the checkpoint that it restored. Charging differences counted that twice, so no attempt is charged more than its cores can have worked.
- Deciders reported cores times wall time. They now have their threads' own clocks.
- **Wrong guess:** that telling each driver every 2 s was harmless. Each message is acknowledged, which shifted the heartbeats, and two simulated nights passed their bounds by under 1%. Over eight seeds the means had not moved
  (3.23 to 3.25 and 1.76 to 1.74 times the ideal), so those bounds are fitted to their seeds. They were kept: a driver is now told between tasks only if its job may end before them. A change of leader can therefore lose a part of the cost.

## When a job has stalled

Processor time does not tell: a search that keeps being restarted is busy. States do not tell for proofs or judging. A run has advanced if it has more states than ever, or has worked longer in its phase than any earlier attempt.
A job is marked after a minute without that, not counting its wait in the queue. A composition that resumes from the store can be marked wrongly, until it outlasts its earlier attempt.

## The end of the night

The longest of: the open jobs at the pace of the last 100, the known tasks on all cores, and the longest task taking as long again. In a simulation of like jobs it is within a fifth.
On a real factory night on four cores it said 28, 18 and 13 minutes within the first minute, as the nodes warmed up. That night was not run to its end.

## What a line is

No submission names its line. Paths fail both ways: `r001/main.tnces` and `r002/main.tnces` are one line, and `line1/main.tnces` and `line2/main.tnces` are two. So `report` goes by the file's name and by the names of the configurations.
