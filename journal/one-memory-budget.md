# One memory budget

## Problem

The heap could take 60% of the machine and the pool 70%, and nodes were killed at 4.5 GiB. Clock sets and composition are on the
heap, and packed tables are off it. A heap that once held a large task keeps that memory as garbage.

## Options

- All tables on the heap. That is the only hard guarantee, but it limits packed tables to 32 GiB and adds bounds checks. Not tried.
- A fixed split. Each kind of model would get half of the machine.
- Chosen: the heap may take 75%, the pool fits into its old part, and the pool shrinks the heap before it grants memory off it.

`System.gc()` alone gives nothing back. After dropping 2.4 GB of arrays, the heap's committed size was:

| Collector | After `System.gc()` | With `MaxHeapFreeRatio=10` meanwhile |
|---|---|---|
| Parallel | 2,727 MB | 2,727 MB |
| Parallel, `+UseAdaptiveSizePolicyWithSystemGC` | 923 MB | 449 MB |
| Serial, `-ShrinkHeapInSteps` | 96 MB | 96 MB |

## Result

With the defaults of a 4 GiB machine (2,388 MiB for states), local checks of the models that fill the memory peaked at 2,572 to
3,305 MiB resident. Three catalog members that ran twelve such jobs at once peaked at 3,426 to 3,645 MiB, of which 90 were mapped
files. That was close, so the heap and the tables off it now get 90% of the heap's limit together, not all of it. These runs had
no memory limit from the kernel.

The guarantee has a gap: garbage can grow the heap between two requests to the pool. Compressed pointers still limit the heap, and
so clock sets, to 32 GiB.

## A heap that follows `--memory`

With a small `--memory` the heap could still take 75% of the machine, and filled with garbage and with what no account covers: 4,063 MiB
were resident for `oneshot_1000` under `512m`. The launcher now gives `ErgoHeapSizeLimit`, which unlike `-Xmx` keeps the other two limits and
gives way to a user's flag. It also fixes the young part, since an eighth of a large heap would be most of the excess.
Under `512m`, the largest peak of three hard models was 1,010 MiB, with tables off the heap and garbage on it.
