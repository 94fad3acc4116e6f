# Where the night's gain comes from

Three generated test nights (seeds 11, 12 and 13, not used for tuning): 300 revisions of 40 configurations, the largest
near 1e8 states. One process, 4 threads, commit 116b2b4, serial collector with a 512 MB young generation. The 32-core
machine was shared, at a load of 35 to 50. Figures are CPU seconds of the whole process, compilation included, one run each.

## Measured

| Seed | States | Warm | Cold | Warm, no space ever kept | Every result already stored |
|---|---|---|---|---|---|
| 11 | 9.1e10 | 86 | 92 | 89 | 42 |
| 12 | 1.2e11 | 76 | 73 | 77 | 41 |
| 13 | 9.4e10 | 73 | 72 | 69 | 42 |

The warm nights took 13.3, 11.3 and 7.8 s of wall time. Of 36,000 configurations, 30,000 took a stored result, 5,997
were composed and 3 were explored.

## By class, against exploration

Exploring a whole night would take about ten CPU hours, so the last two columns are **extrapolated**. Revisions 100 and
200 were explored with `--no-reuse`, which gave the same total of states as the default. Their cost for a state was
multiplied by the night's states, and by the states of the tasks that had no stored result. That cost includes the
JVM's warm-up, which makes it somewhat high.

| Seed | Class | Warm night, measured | ns a state, measured | Whole results only | No reuse |
|---|---|---|---|---|---|
| 11 | loose | 58 | 375 | 8,200 | 21,000 |
| 12 | loose | 55 | 338 | 9,200 | 24,000 |
| 13 | loose | 51 | 384 | 8,800 | 22,000 |
| 11 | shared | 48 | 467 | 2,600 | 10,000 |
| 12 | shared | 44 | 461 | 3,600 | 13,000 |
| 13 | shared | 46 | 490 | 3,400 | 10,000 |
| 11 | slow | 62 | 554 | 620 | 7,800 |
| 12 | slow | 51 | 478 | 490 | 8,900 |
| 13 | slow | 28 | 488 | 580 | 8,300 |

## What follows

- **Whole results give about 3x.** A third of the night's states lie in tasks that are new.
- **Composition gives about 130x to 180x on top**, and about 10x to 20x in the slow class, where whole results do more.
- **Storing the spaces gives nothing measurable.** Building all 12,000 to 14,600 again for every task costs less than
  the noise between runs: these modules have tens of states. Stored spaces would count for large
  modules. We had expected them to be a large part of the gain.
- **A warm store gives nothing measurable either.** Yesterday's model is 40 configurations among the 2,000 new ones.
- **Over half of what is left is spent even when every result is stored**: the JVM's compilers, and for each revision
  its parsing (40% of the samples in job threads), warnings (40%) and canonical forms (14%).
- The one explored task (seed 11, revision 228, 2.9e7 states) lost because composition spent 92% of 15 s on finding a
  deep counterexample.
