# Reading networks as 4diac deploys them

Testers, who are models, found over a dozen ways in which a network was read otherwise than it runs. They had three causes: the reader only asked for what it knew, names ignored packages, and the rules had been taken from FORTE without the IDE that stands before it.
A model made the changes, from the sources of the 4diac IDE and of FORTE.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| How to account for all of a file | One table of elements and attributes, `FileSchema`, and a check that each parameter, WITH and mapping names something | Marking what the reader has touched: a part that one run does not need, such as another application, would look dropped. |
| A block that is not mapped | It stays, never runs, and gets a warning | Refusing it: 4diac deploys such systems. Leaving it out: a formula that names it would get a puzzling error. |
| A resource's copy that lacks something | Refused | Following the copy, as 4diac does: the application's line would be dropped without a word. |
| An I/O block without INIT or QI, checked alone | It never serves | Letting it send anyway, as before: more states are checked, but not the controller that runs. |

## Compared with FORTE 3.1.0

A throwaway script made 400 seeded systems of 5 to 8 blocks and 3 to 5 probes, in three nested subapplications, with shuffled blocks, connections and mappings, values on pins, unfed pins and unmapped blocks.
It deployed them by its own transcription of `ResourceDeploymentData`. The IDE itself was not run, so both sides rest on one reading of that class. The probes' order and values were compared.

| Result | Networks |
|---|---|
| All equal | 253 |
| Equal, but for values that we leave untracked | 129 |
| Refused, since a branch depends on such a value | 14 |
| FORTE did not stop, and printed nothing | 4 |
| A different value or order | 0 |

The first run had differences, all from one wrong guess: that an ANY result has its type from the start. See [that bug](bugs/iec-any-result-before-it-exists.md). The generator feeds results back freely, which is why so many networks meet it.
`RecordedNetworksTest` keeps 30 of the equal ones. Timers, adapters and I/O blocks were not among the random blocks. Five small runs by hand covered a missed STOP, a doubled connection, a result's first value and a publisher without INIT.

## Public files

Of 2,407 files and applications (our samples, 4diac's examples and library, and FBME's), 0.7.0 read 1,577. The stricter networks refuse one more, which wires a scalar to an array. The stricter Structured Text refuses 13.
All samples are still read. Of the 13 that have an expected result, 12 have the same number of states, and `SRSection` [has fewer](bugs/readers-output-written-without-qi.md).

Another wrong guess was that copies of a type with equal bytes may stand for each other. Each looks beside itself for its constants, so the files that they lead to must be equal too.

## Not settled

- A `CLIENT_n` answers at once, as the manual says of all I/O blocks. In FORTE it waits for its server.
