# Lead: an invariant on the sum of two places is explored again despite `--keep-graph`

A lead, reproduced by a fixer, which is a model.

**How it showed.** Not with places of up to 1,500 tokens, and `--method explore` is always run. With one of 100,000, `a + b == 100000` was explored again. With two of 2,500 it was worse:
`a + b <= 5000` filled the Java heap and ended the process, from a kept graph and also in a composition without one.

**Cause.** A formula is filled in level by level, and a sum leaves another rest for each value of its first place. A kept graph gave up once those took 64 MiB. And in both methods
each rest had a map from the tokens of its level to the next rest, which was charged to no memory: one entry for each pair of values.

**Fix.** The rests of a level share one such map, which is charged (`AlikeValues`). In a kept graph, rests that have no room are worked out whenever they are met. That may take exponential time, so it
has a budget of work, which grows with the diagram. Beyond it the task is computed again, as `docs/engines.md` now says.

**Tests.** `LargeSumsTest`. `GraphReuseTest` was also run with no room for any rest.

**Cost.** A formula that is too intricate for a kept graph takes a second or more longer to be given up.
