# What unseen nights met

## The problem

All nights so far had been tuned on, or shared their largest line with one that had. I drew new ones: `modes.py`, `night.py --properties` alone and with 4 and 8 modes, and both plants of `generate night`.
Figures are from a machine with two jobs for each core, and are single runs unless a range is given. M is a million units of the composition's meter.

| Medium night, one thread | Seed | Revisions | Processor seconds: base; revisions |
|---|---|---|---|
| `modes.py` | 42 | 40 | 20; 127 |
| `generate night --plant modes` | 45 | 40 | 19; 109 |
| `generate night` | 44 | 100 | 32; 114 |
| `night.py --properties` | 41 | 150 | 39; 107 |
| With 4 modes | 42 | 100 | 40; 258 |
| With 8 modes | 43 | 80 | 54; **456** |

**I found no wrong answer.** Warm answers by the default method equal a cold exploration on 184 tiny and small models and 6 medium ones, and equal ca673bfc on 35 of the former and on a plain medium night of 300 revisions.
Models with new failures were drawn first. Of 96 traces, 92 replay as confirmed. For four, `replay` cannot tell; in the one that I read, every entry is an edge, and the states behind it are too many to list.

## Each change

| Change | Its gain alone |
|---|---|
| A slice stops at its first wait without a bound, and a proof beside an exploration gets four times the work | Seed 43's controller, counted in 1.1 s: its `leads to` from 4.3 to 0.8 s. Either half alone gains nothing there. |
| Stored states are counted again towards the first trace's goal, and no further | The path for a bound that now fails, on the full `modes.py`: from 186 to 189M to 1, 16 and 62M |
| The longest waits are sought up to twice their bound | A full controller that needs 126 for its 89, counted in 14 s: that property from 61 to 40 s |
| Waits that steps put off for ever are kept, and no others sought | A safety line of 1.5e7 states: that property from 3.0 to 1.7 s |

**Slices.** I had taken a narrower slice for a smaller one. But without its valve, a cylinder's timer runs independently of the sequence's: that slice has 870,000 moments, and the next wider one 28,000.
Ninety times the budget did not get past it. Finding the longest waits by sweeps also went round a cycle until the limit, at more than twice the cost of the listing. It is now one pass over the strongly connected parts.
A proof that fails now wastes up to four times as much, but still at most about a second.

Whole commands with a warm store and a cold JVM, side by side, three times. Neither was tuned on, though I chose the seed for its large controller.

| Processor seconds | Before | After |
|---|---|---|
| 16 medium revisions with 8 modes, seed 63 | 158 to 168 | 99 to 106 |
| A run-out time that now fails, full `modes.py` | 22 to 25 | 17 to 19 |

## The limits that remain

**A bound that now fails** still misses its 2 s. Of the 108M for one run-out time, loading and preparing take 20, following the waits 24, their worst one 23, the rings for a shortest trace 25, and the path 16.
The rings failed in all five cases, but without them middling models would get longer traces. In a cold JVM the compiler takes half of the command. Even the first two parts alone are 2 s at 20M a second.

**The choice of method.** Processor seconds on one thread, for a plant with one window a unit wider. A known line has the unedited plant in its store. Three runs in turn:

| Plant | Better method alone | New line | Known line | Ratios of the medians |
|---|---|---|---|---|
| `plc_8` | 9.7 to 12.1 | 13.0 to 13.9 | 10.6 to 12.5 | 1.16; 1.00 |
| `fifo_8` | 6.5 to 7.8 | 8.4 to 9.5 | 6.7 to 8.1 | 1.33; 1.06 |
| `agv_8` | 10.5 to 10.8 | 26.4 to 28.0 | 25.1 to 27.3 | **2.6; 2.5** |

So a wrong first choice lasts. The vehicles' composition gets a twentieth of the search's time, and needs two fifths. Giving every line that much would cost all others 1.4.
The remedy is to add up a line's time over its revisions, and to stake a share of the sum on one whole trial. That changes the stored history and the leader's terms, and was not built.

**Large safety circuits.** Seed 29's last task is a mistake: its cells load without the relay's permit. It has 4.8e10 states and takes 2,008M, or 82 s, after about 300M in an order that was given up. Its base and four other revisions take 135 to 277M.
In one of those, the count is four fifths of the composing thread, unions half, and reads of the large cache a quarter. At 25 to 35M a second, [the kernels](composition-kernels.md) could give two times at most, so the rest must come from less work.

| Tried: work of the count, in M | A plain edit | The mistake |
|---|---|---|
| As it is | 169 | 1,663, with the relay on top and the line upside down |
| The relay on top, and the line the right way up | Over 200 | 825 |
| The stop button next, as a hill climb with halved times proposed | 208 | 717 |
| Eleven more orders | All over 200 | |
| A cache eight times as large; that with rarer collections | 166; 135, in equal seconds | No further after 1,200 than without |
| Always following up whole sets; only their new parts | 146; 170 | No further after 1,200, for the first |
| The lowest queued value first; the highest | 217; 202 | |

The better order was among the knockout's entrants. With halved times it trails the winner by 6.5 times after 12M, so no margin would pick it, and I changed nothing.

**The plain medium night**, seed 61 on two threads, took 188 s against ca673bfc's 170 under a profiler. The profiles differ by 5.6 s of collecting garbage, 2.8 of exploring, 2.1 of driving jobs, 1.8 of the scheduler and 0.7 of composing.
No one cause stands out. Four collector threads in place of 14 gave 185 s against 174. The young part is small, and is collected 500 times.

**Paths** cost a medium safety line up to ten counts, spread over many goals and all five ways of seeking them. I found no single fault there.

**A `leads to` that only switches put off** was not changed, and now goes round up to twice its bound. Four failing responses with a bound of 100,000 on the small `modes.py` took a fifth to half of the count each, so I did not meet the bad case.
