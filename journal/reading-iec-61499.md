# Reading IEC 61499

Each model was a second copy of a PLC program, kept by hand. A survey of public files and a throwaway converter, both by a model, had fixed the rules against 4diac FORTE 3.0.1, and shown that a step must be a whole reaction: with the queue in the net there were 7.7 times the states at the median.
No engine has changed. A controller becomes one basic module.

## Finding the cases

A reaction is run on unknown variables, and split only where it looks at one. Which values to try was the open choice.

| Option | Result |
|---|---|
| Close each variable's values on its own, as the converter did | It knows nothing of how variables go together, so every counter grows to its limit, and that must be low: 32. |
| **Search the states without time first** | Only cases that some order of events can reach. A counter is followed to 256 values. It fails on many independent parts, so the closure remains for those. |

Both walk the same decision trees, so the blocks run once for each case. Both are bounded by counted work and not by time, so that all nodes read a file alike. Either starts again when it finds that a further variable matters.

A counter past its limit is a violated invariant, `counters_have_ranges`. Leaving its states out would be a wrong pass, and the search without time cannot tell whether it is reachable.
An integer from outside without a range is untracked, like a REAL. The converter assumed 0 to 3, which is a guess.

## Timers that expire together

FORTE queues all that are due before it runs any. A guard cannot test that a clock is *not* due, so there is a case for each ordered subset, beside those of single timers. That allows more than FORTE does with an exact clock, but no more than with a real one. Timers whose reactions cannot meet are kept apart. One of the 40 recorded networks still gets 15,939 transitions, and the median 78.

## Names

| Option | Why, or why not |
|---|---|
| An instance for each block | Arcs never cross instances, so every write would be a forced transition behind ports. |
| Run the blocks again along a trace | A stored result, the page and `simulate` would each need the reader. |
| **One module, with dotted names, and the story in a transition's name** | Every report has it for nothing. A `~` marks what is hidden. |

The price of one module is that composition cannot split a controller. I expected 30 independent toggles to be counted at once. They ran out of 300 MB after 217 s, until it was [split into parts](#independent-parts).

A natural number is the tokens of one place, so `CV >= 3` needs no new syntax. A state that is only passed through gets no place: `not ECC.Trip` would otherwise hold although the block trips.

## With a plant

A guard reads the marking before its step. So an event that drove a reaction directly would bring stale data, and so would an output. Each now takes a step of its own.
I dropped the idea of making the plant wait until the controller is idle: two controllers that send to each other could then deadlock in the model alone. Merging an event that comes twice would lose counts. So four may wait, and a fifth is a finding.

## The parser

Structured Text is parsed by hand, in about 500 lines that compile straight to closures. I know of no well-kept Java library for it. A generator such as ANTLR would still need the grammar and a pass over its tree, and adds a build step and start-up time.

## Held against public files

They belong to others, so the project's tests use files of their own.

- **FORTE's own runs,** 40 random networks for 60 ms each: all deliveries are equal, in order. Each run is also a path of the net, with equal ECC states and variables after every millisecond.
- **4diac's 30 reference examples:** all have the expected events and values. In two, that is what FORTE does, and not what the example's comment says.
- **796 different files of 4diac's examples** were read with 23 library types: 567 are taken, and none crashes the reader. 151 are service blocks, 29 need a range, and 27 lack a type. This found `TIME_IN_MS_TO_LINT`, `ROL` and `MUX` missing, which were then added.
- **19 public blocks:** the 13 that should be read have the expected findings and the same transitions never taken (for ten, the tuples of ECC states were counted too, and are equal), and the 6 others are refused for the expected reason.
  One expectation was the converter's own limit: `EC_Pump` was to ask for a range, but its counter is a USINT, and all its 256 values are now checked.

## Time

The aim was 3 s beyond start-up, or half the converter's time. These are single runs on one thread of a very busy machine, without the 0.9 s of a trivial check.

| File | Seconds | The converter's net, on 0.6.0 and another day |
|---|---|---|
| `SRSection` | 0.8 | 2.4 |
| `AnlagenSequenz_06` | 1.0 | 2.2 |
| `RequestQueueManager` | 3.7 | 12 |
| `Uebung_093_AX` | **6.2** | 1.8 |

The miss is not the reader's: the converter's own net now takes 7.5 s, against 2.0 s on 0.6.0. Composition spends that on counting 29 million edges before it gives up. `--method zones` takes 1.6 s.
The cause was too long a head start for composition, which is [partly mended](zones.md).
Three later runs, with twice as many busy threads as cores, took 1.7, 2.9 and 3.0 s beyond start-up. About 1.1 s of that is still the head start. `RequestQueueManager` took 3.6, 6.0 and 6.7 s in the same runs, against its aim of 6. [A quiet machine](#a-test-of-the-parts) meets both aims.

In `RequestQueueManager`, composition looked for a fired driver by scanning lists of a thousand. With hashing that fell from 126 to 27 samples of a profile, and the composition now ends in place of being given up.

## A second reading

A model that had not written the reader read it against 4diac's sources, and tried it. Each of these could pass a broken controller, and now has a test.

| Text | It was read as | Now |
|---|---|---|
| `REQ & a OR b` | `(REQ AND a) OR b`, so `b` fired without the event | `REQ[a OR b]`, as 4diac's importer splits it. With a second event it stays an expression. |
| `FOR i := 1 TO n` with a body that changes `n` or the step | Worked out anew in each turn | Once, as FORTE's `ST_FOR_ITER` does |
| `BCD_TO_INT(w)`, or a user's `RAW_TO_INT(w)` | A change of type | Refused |
| `TIME_TO_INT(t)`, `INT_TO_TIME(n)` | Milliseconds | Untracked. An older FORTE gives seconds; the source of FORTE 3 for it was not found. |
| An index into an array of REALs, or of over 256 elements | Skipped, so `no_bad_index` held | Checked |
| `u * -3`, or `MIN(u, i)`, with an unsigned `u` | Wrapped around in the type of `u` | A signed type that holds both |
| `NOT 1` as a BOOL | TRUE | FALSE |
| Two events or algorithms of one name | The last | Refused |

One row of `StStatementsTest` had expected milliseconds of `TO_INT`, and now uses `TIME_IN_MS_TO_LINT`.
The 796 examples are taken or refused as before, with as many transitions. FORTE's 40 runs and the reference examples still agree. So none of these faults shows in the public files.
Nothing was wrong with a changed library file behind a stored result, 23 ways of saving a file, local DTDs and entities, names with quotes and line breaks, or timers in other units.

**The random test was too weak.** Its author had lowered the least size of the largest sample from 20 to 10, since that was 18. The model judged that the guard had been right: the median controller showed 3 combinations of values, and 10 of the 60 only one.
Each state now also counts a variable on, and two of three states can always be left. With the same seeds the median is 8 and the largest 44. The guard is 20 again, and the median has one too.
A planted fault in emptying a place is found by 42 seeds, against 27 before. Three other planted faults gave no result within 20 s with either generator, where a right net takes 4 s. With the closure of values forced, all 60 agree too. 

The lookup of drivers by hashing is right: they were a sorted set before, so their order and the stored format are unchanged.

## Independent parts

Two things made 30 toggles a product of 2^30: the search for cases, and composition, which saw one basic instance.

- **The search.** The wiring tells which events and timers can meet in a block or a variable. Each such part is now searched alone, from the start's states. Reading then needs no closure of values for such a controller, so its counters are followed to 256 values. A check in the product confirms that no two parts' cases share a cell.
- **The net.** The start, the faults and, with a plant, one token for the whole controller had arcs to everything. A chain of INIT events thus joined all blocks. The start and the faults now act through forced transitions, and each part has its own token and outbox. Outputs of two parts may therefore mix, which only adds runs.
- **The instances.** My first try split the instance in composition's layout, by a place's name. It changed nothing, since a task has no names by then. Child instances in the model itself would have shown in about 40 places that use paths. So the split is made where a task gets its canonical form.

| Model, one thread, busy machine | Before | Now |
|---|---|---|
| 30 toggles | Undecided after 15 s | 1,073,741,825 states in 3.4 s, with 300 MB |
| The same, with one toggle of another type, on a warm store | Not run | 29 components reused, 1 built |
| The same, with 30 jittering timers as their plant, by composition | Not run | 2.4e31 states in 6.6 s. The automatic method had no verdict within 10 s and 300 MB. |

Blocks that send to each other are still one part. Arcs never cross instances, and a reaction writes to all of them in one step.

## No auxiliary names

A trace had to list every fired transition, or `replay` could not fire it. It now lists a reaction by its story alone. That is enough, since the story has the cause and each input that was read, and in one state those give one case. `replay` seeks the step that has just these names. The numbers of the cases are gone from traces, so those no longer change with an edit elsewhere.
Exports use the same names. The diagram of a module shows its ECCs.

An integer that can be negative or large has a place for each value. I first meant to rewrite comparisons while the text is expanded. That goes by the name of an instance, so it would be wrong where two configurations give one name to different controllers. It is done for each configuration, on the flat formula.

## A third reading

Another model settled what the second had left open, by 4diac's sources.

| Text | It was read as | Now |
|---|---|---|
| `n <> 0 AND 6 / n > 1` | The right side was skipped | A fault. 4diac exports `func_AND(a, b)`, a C++ call that works out both. Its debugger does skip, but the rules that we state are FORTE's. `SEL` and `MUX` are calls too. |
| `m[i, j]`, `m[i][j]` | Unchecked | Each dimension is checked. |
| `s.part[i]` | Unchecked | Refused, unless the index is a literal |
| `s.count / n`, `1 / TRUNC(r)` | Unchecked, since the type was not tracked | Checked or refused, unless an operand is a REAL. A new test's row found this by chance. |

Looking at every operand would split reactions into more cases, so only those with a division, an index or a `MUX` are worked out beforehand.

The random test now has 60 further controllers with two cycles and a delay, against a run of the blocks that counts milliseconds and tries each order of due timers. A third of them have independent parts. It found no fault.

**2,258 further public files** were read: 4diac's library, three projects, and every fifth file of a school's workspace. None crashed the reader, and the stricter rules refuse none that was read before.
The conversions to and from text, `E_MUX_n`, `MUL_n` and `AND_BOOL_n` were common and cheap, and raised those that are read from 1,043 to 1,158. Most of the rest are service blocks without a body, or need a range.

**FORTE's 40 runs** were also followed through `simulate`, with each expiry at FORTE's time and the deliveries to ECCs in its order. Three at first seemed to have no path. Orders of timers with equal effects share one step, which the script had not allowed for.

## A test of the parts

A model that had not written the split tried it on random controllers of two parts, three of four with a plant, and edited one part after another with one store.
In over 100 such controllers, with up to three revisions each, composition, a search of the whole net and zones gave the same counts and verdicts, and each trace replayed. `RandomPartsTest` keeps 8 of them.
For 14 of them and 5 public files, the net was also written out as one plain module. Release 0.6.0 counts just as many states and edges in it.
The reader from before the split gives the same verdicts and times, but other counts for two parts. Their outputs now mix, and their timers no longer expire in one step. It found no wrong pass, but these:

| Case | It was | Now |
|---|---|---|
| `--against` of a block alone, with a timer | Each renumbered reaction could "newly repeat in no time", under its auxiliary name, so an ordinary edit checked less. | The reactions to one cause count as one. |
| Advice on an unfair loop | `fair plc.~19 GO ...`, which nobody can write | A step that has a name, such as `plc.ECC.enters.Open` |
| A formula names a state whose algorithm always fails | The model was invalid, which hid the fault. | The state has an empty place. |
| A folder holds `CONFIG.SYS` | It was an invalid model, and the blocks beside it were left out. | A `.sys` or `.sub` file counts only if it is XML or blank. |

On a quiet machine, three runs took these seconds beyond the 0.7 of a trivial check: `Uebung_093_AX` 1.6, 1.6 and 3.0, and `RequestQueueManager` 3.5, 3.6 and 3.8. The 11 other samples took at most 2.1.
The slowest run of the first only just meets its aim. The host was short of processors during it.
