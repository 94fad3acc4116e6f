# Owners and batches

## Problem

Between small machines a byte costs about 10 ns (assumed, not measured here), and a state about 150 ns to explore. With hints, a
state emits 1.2 to 1.6 successors of 5 to 6 bytes, so the traffic is still a third of the work.

## Trials

`6e76d25` has all the variants behind system properties. These runs are of that commit before a rebase: `kanban8` on 16
one-thread processes over loopback, on a quiet 32-core machine, three rounds. Each cell is the second run on a fresh cluster.

| Owner | Batches | MB sent | Seconds |
|---|---|---|---|
| Whole state | Plain | 999, 996, 1002 | 4.7, 4.6, 3.3 |
| Lowest bits | Plain | 1020, 997, 238 | 6.0, 5.2, 4.3 |
| Lowest bits | Byte planes, zstd | 149, 653, 126 | 4.6, 6.7, 4.3 |
| Lowest bits | Sorted, differences, planes, zstd | 502, 90, 471 | 7.4, 4.4, 6.7 |
| Lowest bits | XOR with the previous state, planes, zstd | 130, 115, 112 | 4.3, 4.2, 3.8 |

The large figures in the lower rows are runs that fell back to nearly the whole state, for the reason below. Among such runs,
planes saved 36% of the bytes, XOR 42% and sorting 54%, and each cost 3 to 5 s on a cold cluster.

## Choice

- **Owner by the lowest bits**, as few as a sample shows to be even. It sends a fifth of the bytes. On loopback, where bytes
  are nearly free, the whole state is as fast or faster; the choice is for real networks, where the two were not compared.
- **XOR, planes and zstd between machines**, with contexts that are kept. Sorting saves a little more and was the slowest.
  Within a machine, one-word states travel plain.
- **No dropping of duplicates at the sender.** Hints leave few, and their parents mostly have different owners.

## Wrong guesses

- A fullest owner at 1.15x the mean was taken for a hot partition, and answered with more bits. But when most successors stay
  home, a worker that starts first or gets more processor time simply runs ahead. Skew now counts only late, and only while
  other workers wait. Final shares were then within 1.01x to 1.03x of the mean on 8 to 72 owners.
- The first survey of a cold process took longer than the patience for a narrow graph, so a wide one was gathered again.

## The heap

`kanban8` on 16 threads, three rounds on the same quiet machine, at the same commit:

| Variant | Seconds | Peak MB |
|---|---|---|
| 2 MiB segments, 8 MiB window, serial collector | 11.1, 6.7, 7.2 | 1535, 1363, 1392 |
| The same with huge pages for the heap | 9.7, 8.9, 9.7 | 1460, 1568, 1566 |
| 1 MiB segments, 2 MiB window, huge pages | 8.7, 6.0, 8.2 | 1265, 1258, 1316 |
| Parallel collector | 8.6, 8.8, 8.3 | 1437, 1488, 1437 |
| G1 | 10.5, 6.3, 8.1 | 1714, 1479, 1893 |

Time differed by less than its noise, so memory decided: 1 MiB segments whose arrays are used again, and a 4 MiB window.

## The compiler

On a fresh node, 42% of all processor time went to the JIT compiler, with single methods taking 1.6 s. One thread on
`line4-timed`, processor seconds, one run each on a busy machine:

| Flags | Seconds |
|---|---|
| None | 11.7 |
| `InlineSmallCode=1000` | 9.2 |
| `InlineSmallCode=500` (chosen) | 6.2 |
| `FreqInlineSize=100` | 6.6 |
| `FreqInlineSize=100`, `InlineSmallCode=1000`, and libraries kept from C2 | 6.2 |
