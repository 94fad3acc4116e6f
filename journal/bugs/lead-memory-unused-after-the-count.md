# A verdict or a trace was lost after the count, while the cluster had memory for it

Leads from a fixer, a model, shown on real nodes.

**Verdicts.** With no fault, `no_time_lock` of 360,000 states was undecided on two, three and four nodes of 48 MiB, though one node of 64 MiB decides it. The markings were in few groups of shards, so they were dealt unevenly.
`findsMoreMemory` turned to all nodes and to equal parts only before the count. It now does so after it too, and two nodes of 48 MiB decide it.
Test: `SpreadingTest.aSearchThatOutgrowsOneNodeAfterItsCountTakesTheRestOfItsGroup`.

**Traces.** If the owners' search backwards lacked memory and the coordinator's own searches failed too, the attempt answered without the trace, whatever other nodes there were. That needs a nearly full disk or a very large graph:
six nodes of 80 MiB with 220 MiB of disk left out the trace in 3.2e6 states, and now find it.
Now the attempt first tries equal parts, and then ends for lack of memory, unless it has all that can be had. The leader gives it more nodes, or waits for missing ones. Test: `TraceMemoryTest`.

**Cost.** A task whose verdict or trace fits nowhere is counted again a few times before it ends. `--time-limit` still gives its verdicts. Nothing is repeated if the trace is found.

**Wrong guesses.** A smaller group does not lose a verdict on time locks: the further task that decides them waits for the lost node.
A first version retried only after an owner had failed. But owners that are short of memory also give a path up without failing.
