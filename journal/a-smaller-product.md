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
| The copies of `Result`, `PropertyResult` and `CheckOptions` with one field changed | Java has no such copy. A builder for `Result.Complete` would take about 58 lines for 80. Reflection would be shorter, but the compiler would no longer check the fields of a stored format. |
| `ZoneWriter` beside `NodeWriter` | They share two one-line methods of their interface. Their tables and formats differ. |
| `Intersections` beside `Unions` | They are the inner loops of the diagrams. A shared loop was not timed. |
| Three records' second constructors | Each lists its fields once more |

## What is left

The growth is new function: 10,300 lines for the language and IEC 61499, 13,600 for proofs and walks, and 4,500 for zones. So 190,000 can only be reached by giving up an engine.
The candidates are the untimed engine, with about 6,500 lines, and words, with about 4,500. Both together would not quite do.
