# Three seeds of the simulation need over an hour to judge

Found by a model that ran further seeds of `SimulationTest`. **Still open.** Their answers are right.

Seeds 100148, 100161 and 100317 draw a credit of 8 or 16 bytes, so a worker sends one batch for each poll. A node has 8 MiB.

| Simulated minutes | 100148 | 100161 |
|---|---|---|
| As it is | 71 | 65 |
| No pause between polls | 79 | 63 |
| Credit is never withheld | 66 | 46 |
| Ample credit | 34 | 32 |

Polling at once when the credit is spent was built, did not suffice, and was dropped. A least credit would change only the simulation, and so would hide the failure.

**Test:** `SimulationTest.judgingEndsWithinTheHourOnLittleCredit`, expected to fail.

## Demands that had been eased

- Runs that move or save states on disk must again be 72 among the 1,200 alone. The 120 further seeds are a test of their own.
- Nine of the 75 runs whose judging alone lacks memory must again run short. They always had: the count was read off the messages, and a single node sends none.
- Words are also tested at exactly an owner's limit on disk.
