# Successors by table look-up

**Problem.** The first expander unpacked each state, stepped through the net and packed each successor (it is still
there, as `GeneralKernel`, and was the only one in b109f4a). It is far slower than storing a state.

All times are the expander alone, in ns a state, on one thread of a busy machine: repeats differed by up to 1.5x.

| Model | General kernel | Tables | Bits, fields / parts |
|---|---|---|---|
| line4-timed | 1,074 | 33 to 46 | 81 / 29 |
| line4-timed, `firing concurrent` | 4,632 | 123 | 83 / 29 |
| Kanban-PT-00005 | 809 | 19 to 35 | 33 |
| FMS-PT-00005 | 986 | 19 to 22 | 44 |
| Peterson-PT-3 (332 transitions) | 3,060 | 34 to 67 | 30 |

**Nets: tables, not bytecode.** The plan was to compile each net with the class-file API. Compiled code tests one
transition at a time, and must be warmed up again for each task. A table indexed by ten bits of the state answers for 64
transitions at once, and the loops over it are the same for every task. Bytecode was never built, so this is no
measured comparison. It could not gain much: in a profile of kanban7 on one thread, the visited set took two thirds of the
samples and the expander about an eighth. Dekker-PT-020 (440 transitions) took 130 ns a state.

**Modules: the same masks.** Each part's table says which spontaneous transitions it allows, conditions on other parts
included, so no signal is evaluated at run time. A transition that forces others is looked up by its situation, and the
general stepper is asked once for each. That keeps the rules of a step in one place. Solving the guards of the component
spaces by backtracking was the alternative; it was not built, as it would have repeated those rules.

**Blocks.** States are expanded in columns, so that the loops have no branches to mispredict. Blocks of 64, 256 and 512
states could not be told apart in the noise (34, 44 and 42 ns on line5-timed; 127, 77 and 68 ns on a generated line with
windows). 256 was kept, since late rounds of waiting have few states left.

**Gaps found on models that it was not tuned to.**

| Model | Before | After | Change |
|---|---|---|---|
| line4-timed with timers x1000 | 2.3 s to prepare, 235 bits | 0.06 s, 29 bits | divide timers by their common factor |
| A net of 45,000 transitions on one place | 52 s to prepare | 1.6 s | compare kinds of use, not pairs of transitions |
| A timed Kanban in one module | 2.5 s to prepare | 0.09 s | do not list the space of a whole configuration |

The first and last "after" times are from a JVM that had already run another model; a fresh one adds some tenths of a
second. The timed Kanban still runs on the general kernel, at 550 ns a state.
