# E5: two scheduling tests were eased

Found by a model that read the history. Both old bounds fail today, and both belonged to a simulation that 348b3e7 replaced in the same commit. So the tests are replaced by exact ones, which someone else should check.

| Test | Old | Why it no longer applies | Now |
|---|---|---|---|
| `aNewTaskTakesCoresFromARunningGroupWhichGetsThemBack` | Under 15 s; it takes 17.25 s | The simulated speed-up changed: the same 16 cores need 13.1 s in place of 9.5 s. The old bound allowed 5.5 s beyond that. | Exactly 16 cores within 2 s, and at most 4.5 s beyond their time |
| `aNarrowTaskGrowsForItsMemoryBeforeThatRunsOut` | Exactly 6 of 8 nodes; it takes 8 | Memory was even. Now the fullest node holds 1.7 times the mean, and is under 70% full only from 9 nodes on. | Exactly 9 of 20 nodes |

No fault of the system showed.
