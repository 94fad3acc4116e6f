# Three seeds of the simulation need over an hour to judge

Found by a model that ran further seeds of `SimulationTest`. Their answers are right.

Seeds 100148, 100161 and 100317 draw a credit of 8 or 16 bytes, so a worker sends one batch for each poll. A node has 8 MiB.

| Simulated minutes | 100148 | 100161 |
|---|---|---|
| As it is | 71 | 65 |
| No pause between polls | 79 | 63 |
| Credit is never withheld | 66 | 46 |
| Ample credit | 34 | 32 |

Polling at once when the credit is spent was built, did not suffice, and was dropped. A least credit would change only the simulation, and so would hide the failure.

**Fix:** Three waits of the searches backwards are gone. The count is unchanged.

| Simulated minutes, each with those above | 100148 | 100161 | 100317 |
|---|---|---|---|
| Before | Over 60 | Over 60 | 57 |
| A poll that grants nothing leaves a worker the credit that it has | Over 60 | 60 | 47 |
| A worker may send as many bytes as it takes in | Over 60 | 46 | 28 |
| An owner on disk works on while less than 4 MiB wait to leave. One batch used to stop it. | 56 | | |

These were measured with the first two rules in the count too. That changed every seeded run, and the race in `LostOwnerTest`, for no need, so only judging has them.

**What failed:** Taking in all batches at once, remembering `mayStepForEver`, and sending only rows that had ceased to grow gained little or nothing.

**Cost:** The most that can be in flight is the same. Speed on real nodes was not measured.

**Test:** `SimulationTest.judgingEndsWithinTheHourOnLittleCredit`, which was an expected failure.

## Demands that had been eased

- Runs that move or save states on disk must again be 72 among the 1,200 alone. The 120 further seeds are a test of their own.
- Nine of the 75 runs whose judging alone lacks memory must again run short. They always had: the count was read off the messages, and a single node sends none.
- Words are also tested at exactly an owner's limit on disk.

**Later:** The repair of searches changed the messages, and so what seed 100148 draws. Its last group became two owners on one node, for three on two nodes, and took 89 minutes. With fixed groups of two and of three nodes,
release 0.6.0 takes 44 and 39 minutes and the new code 43 and 40, so nothing had become slower. That seed now runs without faults on those two groups, and must end within 48 minutes. Without the third rule it takes 49 on two nodes, and fails.

With its faults, the seed later ended in time again, and lost its mark as a known issue. A model then found out why: its last group is now two nodes, which take 43 minutes. One node takes 67, so the cost of a small group remains.
That fixed group is now the known issue. The simulation replays exactly, so a busy machine changes neither test. A change of the messages may change the first.
