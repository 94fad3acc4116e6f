# A third reading of the proofs

**Problem.** Several rules were added after [the second reading](second-reading-of-the-proofs.md), and no one but their author had checked them. Another model read each against
[the language](../docs/language.md), attacked it, compared blind mutants with the exact search, and wrote three plants from other industries without looking at what the proofs can do.

**It found one false pass**, and one hang. The new plants showed that the proofs were far less general than the earlier plants had suggested.

## The false pass

`fair_path_exists` and `EG true` passed for a state that an urgent switch leads to one without a fair path. Two rules, each right alone, shared one flag. One cleared "urgent" on a switch that cannot be on a
loop in no time. The other followed only "urgent" switches when it spread doubt backwards. Three states show it (`ProofEdgeCasesTest`), and `--verdicts-only` exited 0.
It was found by reading who uses the flag. No random model had met it, not even 3,300 that were drawn for urgent switches and `rare`: the target must be excused by `allow`, or the verdict stays open through that mode.

## The rules

| Rule | Why it holds |
|---|---|
| A fair path exists | Fire the fair transitions in turn where one can fire, else a step that is due, else an urgent switch. No marking that this can reach needs a rare step, and a rival in the same group is real wherever the rare step is. A loop of urgent switches is a cycle of the cover. |
| Refuting `live` | The real run ends in a state whose exact places and observables are known. Its own marking in the cover looks the same, and all such markings have no path to the goal, with exits counted as paths. The replay cannot check this last step, so the comparisons do. |
| Each edge moves or ends | Every `anytime` step and every switch is an edge of this cover. A real step that is hidden falls due, also behind a marking that looks like a deadlock, and then the state is no standstill. |
| A switch cannot follow at once | On an endless loop in one instant, delayed transitions have stopped firing, also those of kept stations. Each switch has a predecessor on the loop, which started its guard's stations afresh. It says nothing of a single passage, which is how the false pass arose. |
| Exits for "moves again" | A sure exit leads to the declared state of an entry that an earlier pass has won. A bounded clock in a marking that cannot be frozen means a due step, since a state at rest would have no bound. |
| Timers that run out | Time diverges on the run, and the clock does not restart, so it passes the delay. From then on no marking of the set lets time pass. A window with an end is not counted. |
| Symmetry | Each swap is checked on a graph that has all of the cover, and fixes the entries. A real state is followed as a marking and a renaming, and goals, clocks and checks are renamed with it. Marks of exits are colours, so an exit wins only for the real goal. |
| Ignored events | Such a step moves no token, so it restarts no real clock. One more place keeps an idle edge and a reacting one out of the same step. |
| A deadline behind an interface | Each step that touches the timer's place flips an observable, since the place holds one token and nothing takes and refills it. A switch that restarts the timer restarts the interface's clock. So the timer is at least as old as that clock. |
| A deadline with an unknown guard | For every value of the missing tests, the timer or a rival that is due at once has its guard. The rival takes no more tokens. |
| Operators' late steps | While nothing touches the place, time diverges or the line rests, so the window opens and stays open. |
| Sums on interfaces | A place with one token at most equals its observable. |
| Loops that need a rare step | On a path that counts, rare steps have stopped, like delayed ones. The bound on the time still covers all paths. |

**The hang.** The renamings of `all k : EF cell[k].busy` keep the order of its operands, so ten equal cells gave 10! formulas, and the time limit was not heard.

## Comparisons

| Models | Against | Compared | Differences |
|---|---|---|---|
| 5,875 more blind mutants, 3,203 of them faulty | The exact search | 299,707 passes and 25,881 longest times, of which 23,601 equal the value | 0 |
| 405 further mutants, after all the rules above | The same | 24,115 passes and 2,463 longest times | 0 |
| 3,733 tiny models, dense in urgent switches, exits, planned ends and fairness | The plain definitions | Every verdict | 0, so they missed the false pass |
| 5,753 lines of equal or nearly equal stations | The exact search | Every pass and bound | 0. Four alarms came from the harness, which mixed up verdicts of the same name; the plain definitions agree with the proofs. |
| 1,370 of `RandomOperatedLines` | The plain definitions | Every verdict | 0 |

With the earlier 1,316 that makes 7,596 mutants. The 5,875 ran before symmetry and the rules below it in the table. They are mostly small: 1,365 of the bottling line, 1,395 of the plating line, 1,353 of the examples and
FESTO plants, 867 of single models, 386 of the three new plants with shrunken times, and 439, 61 and 9 of the smallest, small and medium factory. A medium one takes 30 to 240 s to count. The ladder was cut short on 263, and a third had walks first.

Sixteen side conditions of the later rules were broken on purpose. The first `InterfaceTimersTest` noticed 12, and with further cases it notices all.
One had hidden because the climb "without refuting" still refutes when the initial state is the witness.

**Wrong guess:** a contradicted bound in a log cost ten minutes of searching for its seed. It came from the build with the broken rules.

## Three new plants

A packaging line with accumulators, a batch plant with shared resources, and a flat rail junction with an exact cycle, each in milliseconds and four sizes. The junction is kept from those who tune the proofs.
At first not even the smallest size of any was decided within 15 s. The causes are those of the first two. All but the last were confirmed by an edit of the model or a trial mend.

| What an engineer wrote | Why it stayed open |
|---|---|
| A library timer whose input is `a and b` | [The proof against time locks](finding-time-locks.md) split by one place at a time. That blocked every `leads to` and `live`. |
| A fault that is reset without a delay | A loop in no time, though it needs a rare step |
| A repair that takes a least time | Only steps without a window were a prover's |
| An event sent to all stations | An ignored event became an interface's last label, and merged its phases |
| A planned end without timers | No rung had its whole line |
| `sum k : heating[k] <= 2` | A comparison of several stations was unknown on interfaces |
| An urgent switch | Slices lacked the station that opens it, so time might be frozen anywhere |
| Buffers | Their counts multiply the whole line: 270,000 to 800,000 markings at the smallest size |

All but the last have since gained a rule. Then, with `--verdicts-only`, one thread and 60 s, on a machine with two to three times as much work as cores:

| Verdicts left open | Smallest | Small | Medium | Full |
|---|---|---|---|---|
| Batch plant | None, in 15 s | 10 of 185 | 87 of 371 | 255 of 1,121 |
| Packaging line | 13 of 90 | 101 of 186 | 265 of 446 | 661 of 1,062 |
| Junction | None, in 12 s | None, just at the limit | 1 of 247 | 51 of 591 |

Each is one run. A size that is not decided is known to be clean only as far as the walks tell. The junction's first form was not: the ladder refuted its `AG EF`, rightly, since a train needs 92 s and its slot had 90.

The walks find 32 of the 34 planted bugs at the small and full sizes, all 18 of one millisecond among them, within 6 s. At full size they miss a forgotten `rare`, whose loop needs five reactors' clocks to repeat,
and a forgotten `fair`, which shows only after 3,456 packs. Six of the 32 take the longer walks, which start only after the ladder's second pass.
