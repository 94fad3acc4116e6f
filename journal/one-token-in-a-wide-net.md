# One token in a wide net

A crane among 32,000 bins has 32,401 states and as many places, in 13 MB of PNML. Release 0.4.0 took 40 s. The aim is 3 s.

Shared fields for the token's places [had brought it](a-teams-pauses.md) to 7.4 s on a quiet machine. These changes bring it to 4.9 s. On a busy host the same two builds took 12.4 and 8.7 s, and 5.1 and 7.4 s.

| Change | Processor seconds, from profiles on a busy machine |
|---|---|
| The diagram of markings takes the end that a row shares with the last one without looking it up, and sorts wide rows by comparison | 0.93 to 0.55 |
| A bank of 64 transitions is skipped if the few values in a block rule it out | 0.54 to 0.44 |
| No elimination for the places of a lone token | 0.22 to 0 |
| PNML nodes are read without streams | 0.85 to 0.75 |
| Modules are hashed without boxed numbers, three times | 0.29 to 0.19 |

## What stands in the way

The search is now a tenth of the time. The rest is about fifteen passes over the 225,000 elements, one after another and each in code that the JVM has not yet compiled:

| Phase | Seconds |
|---|---|
| Start, and reading the file | 1.05 |
| Three canonical forms, and the profile for the choice of method | 1.1 |
| Composition's first turn | 0.35 |
| Indexing the net, ranking its transitions and making their tables | 1.25 |
| The search | 0.4 |
| The diagram of markings, and storing the results | 0.7 |

No pass takes over 0.3 s but the reading. To reach 3 s, a small state space would have to be found before any of them, by a search on sparse markings. That would be another engine, for nets that no plant resembles, and was not built.

## A second try

The skipping of banks is gone again. On three busy cores the kernel takes 0.52 to 0.58 s without it and 0.45 to 0.50 s with it, which is not worth 63 lines.
The task's profile is now made once. The whole check took 6.0 to 7.6 s there after both changes, and 5.2 to 7.2 s before, in six runs each.

Of 11 processor seconds, the compilers take 4.1 and the collector 2.0. But a young heap four times as large, a first heap of 600 MB and the quick compiler alone all left the time within the noise, at 5.9 to 6.7 s.
The passes themselves take 4.5 s one after another, and the largest 0.9 s. So **3 s is still missed**.
