# Where a night's time goes

A model measured this on **one machine** of 32 AMD EPYC cores and 128 GiB, which ran nothing else. **400 machines are yet to be run.**

These figures are from before [symmetry](symmetry-and-progress.md). With it, a night of seed 123 took 107 s, half of its revisions had ended after 41 s, and six ovens took 26 s.

The night is 300 generated revisions of the factory line, with 3 ovens, 2 saws and 40 modes, in milliseconds. It is checked with `--verdicts-only` and an empty store.
With seed 41, 209 of the 301 texts differ, and 25 revisions have a planted bug. All are submitted at once. The walks were tuned on two revisions of that seed, and the proofs on some more.

## The table

Each column is one run. Processor time is from the kernel's counters, by thread for the compiler and the collector. Pauses are from the JVM's log.

| | One `check`, seed 41 | Four nodes of 8 cores, seed 41 | One `check`, seed 77, not tuned on |
|---|---|---|---|
| Commit | 53892ca3, nearly, with a profiler on | 645374dc | 70c49108 |
| **The night** (target: 600 s) | **175 s** | **206 s** | **162 s** |
| The limit | 95 s | 83 s | 89 s |
| Half of the revisions had ended | 95 s | 95 s | 64 s |
| 90% | 136 s | 143 s | 107 s |
| 99% | 158 s | 174 s | 143 s |
| The last | 173 s | 203 s | 161 s |
| Up to the 90%, the cores were: checking | 64% | 52% | 65% |
| collecting | 9% | 18% | 10% |
| compiling | 1% | 3% | 1% |
| in the kernel, which includes sending | 6% | 8% | 6% |
| waiting for the disk | 0.1% | 0.1% | 0.1% |
| idle | 20% | 19% | 17% |
| Each process stood still for the collector | 27 s | 56 s | 29 s |
| Resident memory at most | 33 GB | 83 GB | 33 GB |
| Without a planted bug: all holds | 268 | 268 | 255 |
| Without a planted bug: wholly decided, with a failure | 7 | 7 | 8 |
| With a planted bug: refuted | 25 of 25 | 25 of 25 | 37 of 37 |
| Of those, with verdicts open after their 60 s | 9 | 9 | 11 |

**The limit** is the processor time in user mode, less that of the collector and the compiler, divided by 32. It is what these algorithms would need with perfect balance and
no overhead, and no bound on better ones. It includes what the faulty revisions spend in their 60 s.

The 7 and the 8 are revisions with the requirement `hot_part`, which is really false: a jammed oven need never be acknowledged. We replayed one of those traces.

**Waiting** is mostly for the collector. A pause stops all 32 threads, and the collector keeps only about half of the cores busy: 27 s of pauses are 860 core-seconds, of which it used 407.
The rest of the idle time was not traced. To reach those pauses, the threads took 0.2 s in all with seed 77, and 10 s in the four nodes together.

| Part, by samples of the first column | Share |
|---|---|
| Games and other proofs on paths | 45% |
| Bounds of waits | 22% |
| Walks | 15% |
| Other proofs | 6% |
| Runs along failed proofs | 4% |
| Driving jobs and wording results | 4% |
| Parsing | 1.6% |
| Replaying failures | 1.2% |

**The last were last because they were faulty.** Every revision without a planted bug had ended after 146, 152 and 116 s. The three to six that ended later had one, came late in the order, and then took up to 60 s
for their other verdicts. Meanwhile 5 to 18 cores were busy. What stays open is the takt beside a lost event, and `live`, deadlocks and waits behind a false alarm or a part that has fallen off.

## The other targets

These are at 70c49108 with seed 77, side by side on cores of their own, but for the last row.

| Work | Measured | Target |
|---|---|---|
| The first plant, cold, one core | 16.7, 16.9 and 17.6 s; 0.53 GB | 30 s and 2 GB: met |
| An edit, 8 cores, by command | Median 5.2 s of 7, and at most 6.1. With seed 41: 5.4 s of 12, and at most 6.1. | Median 5 s: missed |
| The same on a running node | Median 4.1 s of 8, and at most 4.5. With seed 41: 4.2 s of 13, of which one faulty revision took 62 s. | Median 5 s, nine in ten within 60 s: met, on these few |
| Six planted bugs, three times each, with `--fail-fast` on 8 cores | Median 2.1 s, from 1.7 to 2.4 | 2 s: missed. Parsing and walking take 0.2 s in a warm JVM. |
| Six ovens that can all jam, 32 cores | **32 verdicts open** at a time limit of 520 s, with 13 cores busy on average, and a heap at its 32 GB | 600 s: not met. The last 80 s were not run. |

Four ovens with seed 41 are wholly decided, in 35 s on four threads of a busy machine. Five had not ended there after 240 s. We did not look at which verdicts six leave open.
Each search of the proofs runs on one core, and each oven multiplies its markings by about six, so more cores will not decide six ovens.

## How it got there

The first run was stopped after 290 s, with 201 results, of which 40 had no planted bug and were undecided. 18 of those had a takt whose hull was [too coarse](the-cost-of-the-proofs.md).
Each ran the ladder's last pass and then a count, until its time limit of 200 s. They starved the others, and the collector took 20% of all processor time. Mending that proof gained more than all of the following.

Five builds checked the first plant side by side, each on one core, three times.

| Change, alone | Cold, one core, in s | Else |
|---|---|---|
| None | 21.0, 20.6, 23.0 | A planted bug on 8 cores: 1.7 to 2.6 s, median 2.1 |
| Bounds are met with borrowed habits, in 2e6 moves | **16.8, 18.0, 18.1** | 7 to 10 of 240 times stay bounds, where 4 did |
| A guard's alternatives are tested without an iterator | 21.7, 21.5, 22.6 | That iterator was a third of all allocation. The gain in a night's pauses was not measured. |
| The start cache has the walks' and proofs' classes | 21.1, 21.2, 22.6 | A planted bug: 1.6 to 2.5 s, median 2.0, which is within the noise. Two runs that read a half-written file are left out. |
| All three | 16.9, 17.7, 18.1 | |

### Turning bounds into values

After the proofs, about 80 of the 240 times are bounds that no walk has met, and 4 of them are not tight. So the longer slice always spent its 1e7 moves, 40% of a clean revision.
These are the bounds that are left after 2e6 moves in 8 series, on one revision. A row with one figure is one run.

| Walks | Left |
|---|---|
| As before | 20 |
| New walks start only in the modes that lack a value | 24 |
| And get three times the work of the climbs | 10 |
| And, in place of that, mostly take the habits of some other wait's record | 7 |
| All three (chosen) | 4, 7, 7, 7, 10 |
| The last two, in all modes | 10, 11, 12, 15 |

The price is that 5 to 9% of a night's times are shown as `at most`, with those of the faulty revisions. No verdict depends on it.

### Wrong guesses

- I expected series to waste their climbs on the same waits, and dealt the waits among them. That left 12 where 9 were left without. More climbing was worse too, with 19.
  These bounds need a jam at one moment of one stroke, which new walks find, and variations of a record do not.
- The guard's test was 22% of the walks' samples. Without its iterator and predicate, a check took as long as before.
- 1,084 classes were loaded from outside the start cache, so I expected half a second from it. The time goes into code that is not yet compiled.
- The JVM's flags gain little. On the first 70 revisions with `--fail-fast`, one run each: 26.5 s as shipped, 25.4 s with a young part of 10 GB, 26.6 s with its 4 GB from the start, and 26.3 s
  if all that survives is tenured at once. The 10 GB would be taken from the counts, so nothing was changed.

## What stands in the way

1. **Proofs are three quarters of the work,** and a changed delay repeats all those of the whole line. So an edit costs as much as a cold check.
2. **The collector stops each node for a quarter of the night.** It ran 7,216 times in the four nodes, and 309 times in the one process. Why their young parts stay so small was not found out.
3. **A bug is found only when its revision's turn comes,** although that takes a tenth of a second. If all revisions had their first walks first, each bug would be told within about 15 s (an estimate), and the faulty ones' 60 s would leave the tail.
4. A local check reads about 130 models at once, and a `--time-limit` runs from then. So a short limit ends revisions that have only waited.

## Searches that ran on after the last verdict

The passes with lemmas, which other plants need, took six ovens from 26 to about 70 s. Half of that came after the last verdict: the search of the whole line had decided everything, while lemmas for slices were still being sought beside it.
Those passes are now interrupted once every requirement is decided. Alone, and in turn on one machine of 32 cores, that gives 42, 42 and 39 s for 74, 70 and 60. The first two passes still run to their ends, since they also settle warnings.
What remains of the loss is the first pass with lemmas, about a third of the time, which cannot decide this line. Without it, the plants with buffers would first wait for a line that does not fit.
