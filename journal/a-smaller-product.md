# A module for the benchmarks, and a search for dead code

**Problem.** The product had grown from 170,000 lines in 0.6.0 to 208,000, against an aim of 190,000. A review had named the benchmarks, and supposed dead and doubled code.

## The module `bench`

`tools.bench`, `tools.translate` and their command, 3,500 lines, are now a Maven module with a jar of its own. The release ships it, and the product runs without it. That moves lines, and deletes none.

| Option | Why not, or why |
|---|---|
| The usual layout: the root only lists modules | Every source file would move, and `mvn test -Dtest=X` would need a module's name |
| A second jar from the one module | Nothing would keep the product from using the benchmarks |
| **The product stays at the root, and `parent/pom.xml` lists both** | Chosen. `mvn` at the root builds the product as before. |

The product finds the command as a service, and looks for services only if no command of its own is named. So a check opens no further jar.
A change at the root could now break the benchmarks unseen, and with them the launcher's build. So `ArchitectureTest` compiles them.

**What failed:** with JUnit among the parent's dependencies, the older JUnit of another test library won, and the tests did not compile. Each module names it itself.

Two tests of secrets ran `bench` inside the test's process. There it is now an unknown command, which would have passed them for the wrong reason, so they start the launcher.
`ImperfectClusterTest` has a throttle of its own, with the same two rhythms. `BenchTest` reads the pusher from `examples`.

## Dead code

A reachability analysis of the class files began at the commands, and took annotated members and overrides of libraries' methods as used. Constants were searched by name, and repeated text with a clone detector.
**The guess that much is dead was wrong.** About 110 lines were.

| Found | Done |
|---|---|
| Zones held as one hull for each marking, and `ZoneProbe`. They were built for the proofs, which keep hulls of their own. | Deleted, with their four tests. `git log -S ZoneProbe` finds them. |
| Four methods without a caller | Deleted |
| About fifteen short constructors and methods that only tests call | Kept. Each has one to three lines, and spares many tests their arguments. |
| About a hundred components of records that nothing reads | Kept. By their names they are keys of maps, or fields of JSON and of stored formats. |
| Code for earlier releases | By its comments, nearly all reads what they stored, which is promised. The rest refuses a command or cluster of another release, which would misread results. |

## Doubled code

Of the 90 longest repeats in the product, 81 are only alike in shape, as lists of fields or options are. The others:

| Repeat | Why it stays |
|---|---|
| The copies of `Result`, `PropertyResult` and `CheckOptions` with one field changed | Java has no such copy. A builder for `Result.Complete` would take about 58 lines for 80. Reflection would be shorter, but the compiler would no longer check the fields of a stored format. They were shortened [later](#a-second-search-at-222000-lines). |
| `ZoneWriter` beside `NodeWriter` | They share two one-line methods of their interface. Their tables and formats differ. |
| `Intersections` beside `Unions` | They are the inner loops of the diagrams. A shared loop was not timed. |
| Three records' second constructors | Each lists its fields once more |

## A second search, at 222,000 lines

The guess was that the proofs, the walks and the new gate had left whole features without a use. **It was wrong again: about 290 lines went**, of the 32,000 that were wanted.

| What went | Lines |
|---|---|
| `ResultLabels`, and the copies of `Result`, `PropertyResult` and `CheckOptions`. Each record now lists its fields in one private copy, which the compiler still checks. | About 240 |
| Short pieces that were written two to four times: a task on other nets, the transitions that pass a test, the places that a transition touches or a property reads | About 40 |
| A method, a constant and a constructor that the product did not use | About 10 |

| Search, over the product and `bench` | Found |
|---|---|
| Reachability in the class files, as above | No dead class, one dead method, and about 20 short members that only tests use |
| Parameters that nothing reads, and constants and enum values that nothing names | No parameter. The values are read from text or by position. |
| Values followed through parameters, fields and results, to find those that are always the same | 51, and no dead branch. They are formats' versions, defaults, and limits that tests make smaller. |
| The same, to find those that are only passed on | Keys of maps, fields of JSON, and two components that only tests read |
| Switches that are off | One, in `Forest`, which a composition on an idle core turns on |
| Code for earlier releases, by its comments | It reads stored data or refuses another release, but for one default in `Progress` |
| Methods that are alike in at least 42% of their runs of five tokens, whatever the variables' names | 65 pairs among 7,124 methods, which share about 350 lines. The largest are inner loops. |
| Runs of 22 tokens that occur twice or more | 255, with about 980 lines in all. Most are no longer than the method that would replace them. |
| Reading `check.comparison` and the commands, 5,900 lines | About 15 lines |

So all repeated code together is under 1,400 lines, or 0.6%, and that is before the shared methods are written.

### What seemed to be superseded

**The proofs on modules** (`ModuleProofs` and three classes, 890 lines) look like a forerunner of `proof`. But a check with counts owes exact times, and they still spare it searches.
These are processor seconds of `check --no-reuse --threads 1`, in turn, on a busy machine.

| Model | With them | Without |
|---|---|---|
| `generate night --plant modes --largest 1.2e5`, yesterday | 30.5, 23.3, 21.8 | 37.3, 32.1, 28.6 |
| The same, with `--method explore` | 27.9, 23.1, 23.0 | 32.7, 23.1, 33.0 |
| The small factory line in tenths | 20.9, 17.8, 19.6 | 19.3, 16.8, 16.5 |

They stay, since the line of modes would take a fifth to two fifths longer. The factory line was 5 to 16% quicker without them in all three pairs. I did not find out why, and did not try larger lines.

**The generators** (3,650 lines) look like a part of `bench`. But a node warms up on their lines and nights, and the tests under faults run `generate` from the product's classes.
Only about 1,200 lines could move, which would part the generator between two modules and delete nothing.

### What remains, and why

| Package | 0.6.0 | Now | Why it cannot go |
|---|---|---|---|
| `explore` | 29,600 | 34,100 | The one search that spans machines, with checkpoints, repair after faults, and states on disk |
| `states` | 24,700 | 30,900 | Four ways to hold states, each the quickest for some models. Zones brought about 5,900 lines with their rules, and milliseconds need them. |
| `check` | 21,900 | 27,300 | Tasks, reuse, the gate, reports and exports. The growth joins verdicts without counts to those with. |
| `model` | 15,600 | 26,900 | The language, PNML and canonical forms. IEC 61499 has 5,500 lines, and arrays, modes and units most of the other new ones. |
| `cluster` | 22,700 | 25,300 | The scheduler, the leader, nodes and HTTP |
| `proof`, `walk`, `decide` | 0 | 17,900 | They decide the lines that no count can finish |
| `compose` | 12,400 | 14,300 | The default for most nights in tenths, and the reuse by groups of modes |
| `catalog` | 10,600 | 12,500 | Its promises about lost and restored disks. See [why the planned cut was not made](catalog-ids.md). |
| `cli` | 6,500 | 8,700 | Documented commands and options |
| `semantics`, `property` | 12,600 | 13,200 | The interpreter repeats the engines' rules on purpose, since it replays their traces |
| `platform` | 5,900 | 6,300 | Links, the store and the memory budget |
| `tools` | 7,200 | 4,300 | The generators and the warm-up |
| **All** | **169,800** | **221,700** | Of these, 25,700 are blank, 22,500 imports and package lines, 21,100 comments and 30,300 closing brackets |

**The limit.** 0.6.0 left room for 20,200 lines. The proofs and walks, the language with IEC 61499, and zones alone have about 35,000.
With every repeat removed and all the generators moved out, about 216,600 would remain. The rest means giving up something that users have. The costs were measured earlier.

| Could be given up | Lines | Cost |
|---|---|---|
| The untimed engine | 6,500 | Explored Petri nets take 2.5 to 5.4 times as long |
| IEC 61499 | 5,500 | The import |
| Words | 4,500 | Two large plants take 88 and 68 s as zones, against 15 and 27 |
| Exports, with their numbered graphs | 5,400 | A released command |

All four together would leave about 194,700.
