# Interfaces for other plants

A model wrote this, and other models wrote the plants, without sight of the proofs. It follows [symmetry and progress](symmetry-and-progress.md). Times are single runs on a
machine with a load of 40 to 60, so markings and moves say more.

## The problem

After 300 s on eight cores, the full packaging line had 170 of 1,062 verdicts open, and the full batch plant 72 of 1,121. Then came a third plant, a semiconductor cluster
tool. Its *small* size, which is counted in 14 s, had 57 of 262 verdicts open after 60 s. I logged each search with its rung, size and answer, and read why each open question failed.

## What each change gained

| What went wrong | Change | Gain alone |
|---|---|---|
| A phase was the observables and the last visible step. So a chamber forgot whether it had a wafer as soon as its slit valve moved. | A phase also has the last event that the station took or sent. | The small tool is decided in 6.7 s. The factory's line has the same 27,400 markings as before. |
| In a slice with one lock, a reactor still showed all four. | *Narrow* interfaces show only what the slice's own stations read. | Five reactors and a lock: 650 to 2,400 markings, where it was 64,000 to 153,000 |
| Slices grew by whole layers, so the lock that guards the tank came only with everything else. | Slices also grow by the neighbours that have the most links with them. | With narrow interfaces, the tank's required event is proved. |
| A switch that restarts one timer restarted the interface's clock, so a reactor could come back for the pump at once. | In a phase without a cap, the clock runs on. | The 60 verdicts on the wait for the pump |
| A buffer's interface knew only "room for eight", and its exact copy had 150 levels. | For a required event, it shows each level up to the mark. | 46,000 markings, where the exact one passed 210,000 |
| Each entry was fixed under symmetry, and a changeover makes every outage mode one. | Swaps may exchange entries. | Two swaps where there were none. With the levels, the 40 verdicts on the accumulator. |
| A load port's interface did not know how many wafers were away, so the line had markings in which they disagreed. | It shows that number, up to the number of stations. | The full tool's line: 293,000 markings for 722,000, and its required event is proved. |
| An exact tank or pod multiplied the line by its size. | The line is first tried with interfaces for deep buffers. Their own questions get lemmas from that line. | The tool's exact line passed 1.6 million markings. |
| Lemmas on progress were proved in 12 modes that differ only in times. | Their interfaces tell only which phases end. | The medium batch plant's lemmas: 17 s for 45 |
| Five recipes each spent a budget on the same search that was too large. | The shape of such a cover is remembered, in the store too. | One such search where there were five |
| A lock is given back on the pump's event, and the pump was not in the lemma's slice. | The slice has the station that forces the goal. | The 72 `live` verdicts of the batch plant |

The strongly connected parts of fair paths were found on boxed sets, which took a quarter of the packaging line's first pass. They are now found on arrays.

## Why these are sound

- **Narrow interfaces.** An interface is inferred from its station alone, whatever it shows, so showing less only adds runs. It keeps every input, so that a step of several stations stays one step.
  An input from outside the slice that changes no observable is an idle arc. An output is hidden only if no station of the slice can be forced by it, directly or through others, and no question reads what it forces.
  My first design made hidden inputs internal steps. That splits a broadcast into two steps with a marking between them, and loses the signals that lemmas wait for. I dropped it on paper.
- **Assumptions** speak of a station's plain observables. A cover that hides one has no assumption for that station, since it could not tell a breach. The proof of an assumption asks for all of them.
- **The clock that runs on** is an observer's, so its windows are right whenever it restarts. One rule needs it to be no older than a timer that an observable shows. Such phases still restart it.
- **Without times,** each window only widens, and each cap only rises. Exact stations keep their times, since a game compares their windows for equality.
- **Entries** are searched as they are, unsorted. A swap must map entries to entries, which costs only precision.
- **Shapes** only leave searches out. The last pass ignores them.

## What failed

| Tried | Result |
|---|---|
| The large search of the line before the lemmas | Nothing more was decided in 150 s. On two of three plants the line is too large, and each try costs 25 s. |
| A search of the line may spend ten times its budget while few markings wait (commit in the history: "let a narrow search of the line run on") | The share that waits does tell: 2 to 8% on the tool, 25 to 30% on the others. But the medium batch plant then spent 60 s on its line, for what lemmas prove in 20. |
| The whole line without times, so that all recipes share one search | The factory's line passes 4 million moves, where it took 0.4. |
| A product of the stations' sizes, to foretell the line's | 1e12 for the tool, whose line has 3e5 markings. Reasoned. |

I expected the tool to fail for its size. It failed for precision first: its interfaces had lost a wafer, and each rung then spent its budget on a claim that was false there.

## Fair loops among sorted markings

A deep buffer's lemmas need the whole line under `fair` and `rare`, which had no symmetry: 2.1 million markings for the full tool. They now have 391,000. A loop of sorted markings may
exchange stations, so the search of loops counts each restart and each signal for all its images. If no image of a clock restarts in a part, then no real clock of that kind does, and a real path
meets the marking infinitely often with one of them bounded. The same holds for a fair transition that can fire. Only those swaps are used that map fair lines to fair ones and rare lines to rare ones,
and that leave the goal, the operators and the buffer's observables alone. Such a search gets no lemmas.

## A plant that was held back

A baggage hall was kept from me until all the above was built. On four threads and in 180 s, its medium size then had 1 of 440 verdicts open, and its full size **561 of 2,322**. That is the honest figure for an unseen plant.
After it I read the hall too, and changed four things.

| What went wrong | Change | Gain, after those above it |
|---|---|---|
| One car waits for three scanners and four chutes. A scanner's slice had the car, but not the chute that it waited for. | A station that reads three or more others gets a lemma for each of its waits. | The car's `leads to` |
| A narrow interface hid the observable on which a lemma's region rested. | What others read of a composite station is a goal too, proved on that station exactly. | No deadlock, no standstill, and the desks |
| Four desks differ between five shifts in one time, so their slice had 40 modes. | Several such stations get interfaces without times. Lemmas that were too large get five times the budget in the next pass. | The merge's lemmas fit. |
| One desk on such an interface hid that it had been served. | A lone one stays exact. | The scanners and the chutes |

Its home state stays open. One switch back waits for a passing state of the diverter, and the run-out needs *some* scanner to come free on every path, which no single station's lemma says.

A second plant was then held back, a welding line whose cells have two robots each. Its medium size was decided in 8 s. Its full size had **1,391 of 4,122** verdicts open after 180 s on four busy threads.
One cell alone takes up to 4 million moves there, which a slice got only in the fourth pass. Given the line's budget in the second, 881 stay open at that time. The rest ask for progress through such cells.
Taking a cell's robots as stations of their own might help. I did not try it.

## A plant that stays held back

A model that had not read the proofs wrote a helium leak-test line: a press, a shuttle, and three chambers that share a pump and a spectrometer, in 40 modes. **Nothing was tuned on it.**
On four busy threads, **365 of its 1,741 verdicts** were open after the 60 s that a faulty line gets. The walks had found a true fault of its design: the valve block can starve a chamber.
Without that requirement, 307 of 1,641 were open after 3 minutes. All invariants, required events and deadlines within a station were proved in the first seconds. Open are `live`, the home state and one deadline across the line.

I then read its log, to see whether order or budget would be enough. They are not.

| Tried, on one product's eight modes | Result |
|---|---|
| All passes, for 400 s on three threads | No slice shows progress. One with the shuttle, both valve blocks and all five stations behind them has 0.8 million markings and still loses its game. |
| The whole line first, with 22 times the budget | Its search for paths had not ended after 4 minutes on a busy machine. It has no symmetry, since the shuttle's way to each chamber takes another time. |

So such a plant needs a rule that we lack, probably one for a resource that is granted in any order. The same log gives one earlier change's gain alone: a single hull within a wait took 7.4 million moves where 16 zones took 16.5 million, and its bound was 0.1% looser.

## Longer walks first, on a faulty line

A tester saw that a short watchdog's further failures wait for two passes that cannot succeed. With the longer walks before the second pass, two such revisions showed 82 and 74 of 100 such failures within
60 s, for 52. But each faulty revision would then pay about 8 s of a core, also where the line's proofs settle the rest in 2, which is 7% of a night. The order stays.
