# Fifth checks of the fixes for 0.6.0

These follow the [fourth checks](fourth-checks-of-0.6.0.md), whose commit [failed the whole suite](bugs/timer-made-in-lack-of-threads.md). All who fixed and tested are models.

| Check | Result |
|---|---|
| A tester's record of 1,138 jobs under 53 faults, on 672958d1 | No breach. Three minor finds in exports and secrets. |
| Backup, restore, upgrade and the way back, from all five releases | They worked. Four finds in merges and recovery. |
| About 1,100 random models, 240 PNML nets, 50 queries and 70 replays | No wrong answer. One lost verdict on a full disk. |
| The gate, by two testers in turn | Seven more broken revisions passed, and one fix doubted harmless edits. One of the seven is open. |
| A check in a passing lack of threads, 300 times under load | All verdicts. A tester then found a hang of the collector. |
| The audit, seeds 503 and 505, before the last fixes to merges, the gate and the launcher | Every promise was kept. The runs shared eight cores, and ended 314 and 342 jobs. |
| `compare.py` against 0.5.0, before the last two fixes to searches | All 59 answers right. It exited 1 for four slower models on a loaded machine, which were within its limit alone. |
| A night of 60 revisions against 0.5.0, on 73d91092, three runs each | Equal counts and numbers of verdicts. Medians of 6.64 s, and 6.62 s for 0.5.0. |
| A new tester's record of 246 jobs, on 73d91092 | One flagged `submit` that failed while all members were down, which the tester found to be allowed. It also found two bugs in the last fixes, which are open. |

One fix for the engines was dropped: shared scratch tables saved only a constant factor of the heap.

## Leads

- The limits of `SimulatedNightTest` do not hold for every order of events.
- By reading, a new `failed` ending gives way in a merge to an earlier release's `complete`, which is shown as undecided.
- A local `check` of a file that holds only a secret quotes it in the syntax error.
- A lack of threads in a process's first moments ends it at once.
- A file that holds only `PAR1` is replaced by an export whose manifest lists its name.
- The log's warning of a full disk prints numbers for places.
