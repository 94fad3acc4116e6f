# A large search got no further under repeated faults

Seen by a tester, a model, on a night with a fault every 40 s. It has no case. Another model repeated it on four processes, with one killed or paused in turn.

| Cause | Fix | Test |
|---|---|---|
| The first checkpoint of an attempt waited for the restore and then for `--checkpoint-every`, and the third for twenty times its cost. | After a fault, a search saves after 1 s, whenever it has run twice as long, and before its count. | `CheckpointSpacingTest`, `PlannedAttemptTest` |
| With `--spread` or `--method`, an attempt was not told the verdicts of those before it. A new leader had none to tell. | All are told. A job's driver repeats them to a new leader. A new verdict counts as progress for the pauses between tries. | `SavedWorkTest.aSpreadSearchIsToldTheVerdictsOfTheAttemptBeforeIt` |
| Failures were passed on only with their traces, which come after all verdicts. | A known failure is judged only for its trace. | `SharedVerdictsTest.aFailureThatIsKnownIsJudgedOnlyForItsTrace` |

| One run each, on a loaded machine | Before | After |
|---|---|---|
| 20 million states, `--checkpoint-every 60`, a fault every 15 s | Nothing saved in 200 s | 14.4 million saved in 100 s, and little more by 240 s, since loading then took most of the 15 s |
| 122 million states, the default, a fault every 15 s | No further than 36.5 million after 145 s | Still saving at 233 s. The machine was half as fast, so the counts do not compare. |
| 30 properties, `--spread 3`, a fault every 20 s | Back at the first property after 160 s | Complete in 135 s |

**Cost:** After a single fault, a large search writes about two checkpoints more than it did.

**Still open:** Every attempt loads the whole checkpoint. Once that and one more saving, or the count and one property, take longer than the time between faults, the search gets on only when a fault misses its group.
On a loaded machine, a search of 122 million states with a fault every 15 s took 10 s to load at 20 million, and then gained about 3 million a minute. Only [survivors that keep their tables](../the-cost-of-a-lost-node.md#the-limit) would end that.
Verdicts are also lost if the leader and the job's driver go together.
