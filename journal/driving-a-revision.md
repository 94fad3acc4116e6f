# What a revision costs outside the engines

## The problem

In a realistic night 98% of the tasks are stored, so a revision mostly costs reading 345 kB of text, labelling 26 tasks,
replaying 39 counterexamples and warning. On 400 nodes each node drives at most one revision, with cold code, and one client
reads all 87 MB of results. The 26 tasks also form a chain, and a task was speculative until all before it were answered.

All figures are of the small night of seed 3 with a warm store, on a busy machine (load 12 to 70 on 32 cores). Processor
times are given where they could be had, and still vary by a third. Profiles are from async-profiler.

## The result

| On one core | db93b1b | Now |
|---|---|---|
| A node's first large revision, seconds of the job | 1.3 to 1.4 | 0.8 to 1.2 |
| The processor seconds of its own threads | 0.5 | 0.3 to 0.4 |
| Its third revision, seconds | 0.38 | 0.32 |
| A client of 300 revisions with `--json`, processor seconds | 8.8 | 4.6 |
| The same with text reports | 17.1 | 13.6 |
| The client's peak memory, MB | 1,050 | 680 |

We had hoped for several times less. The driver's profile is flat: warm, reading takes 37%, replaying 15%, labelling 14%,
the store 12% and warnings 8%. **On a cold core two thirds of the time are the compilers'**, not the job's.

## A chain of tasks starts at once

When a task is not stored, a few random walks of the interpreter look for its exits, and so confirm the tasks behind it. With no
answer at all, that confirms 7,587 of the 7,592 tasks of the full night. Labelling and probing all 26 tasks of a revision take
26 ms when warm. Stored tasks are not probed, since their answers bring their exits.

Which exits were probed depends on the store, so counterexamples use the answers' exits wherever those suffice. For the same
reason a failure waits for the tasks that lead to it: it would otherwise overtake their findings.

## What each change gained

| Change | Gain |
|---|---|
| Each exit witness is replayed and named once, not once for every counterexample behind it; the interpreter works on arrays | Replaying fell from 36% of the driver's time to 15% |
| A file without the word `import` is not parsed to collect its imports | One of two parses, 10% of a local night; all parsing in a `--json` client |
| ASCII words skip Unicode's tables and normalising | Lexing fell from about 6% for each parse to 5%: within the noise |
| Reports are written as results arrive | No less work, but it no longer waits behind the slowest revision. It was 4 s for JSON and 7 s for text. |
| A client keeps a trace as the JSON it came as | Reading results fell from 2.3 s to 0.7 s, and the client from 8.1 s to 4.6 s |

## Tried and not kept

| Option | Outcome |
|---|---|
| Interning trace entries as they are read | Halved the client's memory, and spent what it saved in collections on hashing: 8.1 s |
| Nodes with the quick compiler only | A first revision in 0.5 to 0.7 s, but exploration needs the other compiler |
| Keeping the optimising compiler off the job's packages by a directives file | 0.7 to 1.0 s against 0.95 to 1.2 s. It needs a diagnostic flag, and its cost for a warm node was not measured. |
| Caches of parsed declarations or labelled tasks across revisions | Not built: a node of a large cluster sees one revision |

What is left: the sample for cycles that take no time is a fifth of a cold job's own time, and could be stored with the task's answer.
Nearly half of the results' bytes are in a few traces of over 400 steps.

## Limits on traces

A chain of 4,000 configurations with a deadlock in each has 12,000 states and 16 million steps of counterexamples. A limit for each
trace would not catch that, so the limit of 250,000 steps is for a whole result, and the shortest traces are kept. A result is then
at most about 8 MB for short names. Traces share their starts until they are chosen. That model takes 3 s, and used to fill the heap.

A job's witnesses are limited as they arrive. Giving the room to the first comers would starve later short ones, so a witness may take
at most half of what is left.

Planning went over all groups after each answer, which was quadratic for 16,000 configurations. It now skips finished groups, and
does not rule out an exit whose target is confirmed anyway. That model takes 3 s, and used to take over 40 s. A chain in which each
answer rules out an entry of the next group still costs one pass over the model for each.

## A built-in property as an invariant

`keep_all_loses_nothing` is asked of the engines as one more invariant for each switch that can lose something. It fails in 290 of the
night's 291 valid revisions, whose degraded modes change a timer under `keep all`. Both properties agree with an independent
program on 700 random models, composed and explored.
