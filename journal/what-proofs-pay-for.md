# What proofs pay for, and where they poll

## The problem

A search's budget was in moves and in the bytes of its large arrays. Its objects were free, and it polled every 256 expansions, however long those took. Small models showed both gaps: see `bugs/proofs-*.md`.

## Options

| Option | Outcome |
|---|---|
| Poll in `MemoryAccount.take` | Not built. The engines take memory at points where they cannot be left half done, and a game allocates little while it runs long. |
| Count new moves and deadlines as work | Not built. It would end such searches sooner, but it moves the edge of every budget, and so changes verdicts. |
| One meter for a search, with bytes and steps, which polls after 64 kB or 4,096 steps | Chosen. The work is held against the budget just where it was before. |
| Keep each cover, and charge an estimate | Not built. An estimate that includes the formulas costs as much as writing the key, and the digest of the key frees the cover. |
| Soft references for what the ladder remembers | Not built. They go only when the heap is full, which is the stall to avoid. |
| Let each record of a walk share the whole walk | Not built. A record of ten moves would keep a walk of 100,000. Copies by powers of two keep less than twice what is needed. |

## Measurements

The heap after a collection, beside what was charged, with 300 MiB:

| Model | Heap | Charged |
|---|---|---|
| Twenty separate machines | 267 MB | 276 MB |
| Ninety cells with one emergency stop | 99, 286, 249, 117, 223 MB | 91, 288, 200, 120, 232 MB |

A second thread showed the stack whenever no poll had come for 0.4 s, on a busy machine. The models had 62,250 switches (keeping, urgent or neither), 1,000 stations in a row, 400 equal ones, 3,000 separate ones with
6,000 requirements, and runs of 120,000 steps. The longest gap was 1.1 s, while all series of walks were set up. That loop polls now.

That trial also found the largest user of memory, which no case named: the first walks of the row of 1,000 took 2,535 MB, and now take 90. I had guessed that the walks were charged well enough, since they pay after each round.

The factory with `--verdicts-only --memory 500m` and an empty store, on an idle machine of 32 cores, three runs each in turn. All 507 properties have the same verdicts. The seconds are the process's user time.

| Threads | 0.7.0 | After |
|---|---|---|
| 4 | 27.1, 29.1, 30.2 | 28.1, 28.4, 28.7 |
| 32 | 29.2, 30.0, 33.1 | 30.9, 31.4, 31.7 |

## What is not counted

- What grows only with the model: the `StationLine`, the ladder's own `WalkNets`, and the `UnitedNet` at hand.
- A cover while it is built, and its graph while swaps are sought. A cover is charged when its search begins.
- The lemmas, and the paths that one round of walks adds before its end.

`RunOutProofs.addSurePaths` still gives each opening switch a mark of its own, so its covers take the square of those switches to build. That polls for each switch.
