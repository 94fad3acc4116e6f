# `fair_path_exists` in each scope

The built-in property guards against properties that hold only because `fair` and `rare` leave no path. It was one formula, `AG EG true`, about the whole graph.
Properties count three kinds of path, and it knew one. It also had one trace, and so one configuration.

| Property | Its paths | Now asked |
|---|---|---|
| Top-level CTL | Any | As before |
| `leads to` | None that only switch in no time | The same with `ClaimScope.progressing`, if the model has a `leads to` |
| Local | Steps alone | A local claim in each configuration where the lines bear on one |

The second row had no case. Two modes with `keep all` between them were enough to pass a response that never comes.

## Options

- **Always ask by steps alone.** That is one rule, but it fails sound models whose top-level properties rely on a switch. Not built.
- **One claim about the whole graph for each configuration.** A task of 40 kept modes would make its dearest search 40 times, on every sound revision. Not built.
- **One claim, and the others only after it has failed.** Chosen (`FairPathSites`). Each of their traces also refutes the first claim, so `replay` needs only that, and old traces still replay.

None of these was timed.

## What the oracle found

The oracle was extended in the same change, to namesakes, nested composites, `remove`, constants, `--set`, planned ends, `deny` and queries. The model that wrote
the extension had read the product, so it is less independent than the older parts. In its first 1,200 seeds it found one fault, in this change: while an urgent switch is open no path ends at rest,
so an `anytime` step that is `rare` can leave a local `AF` no path. A local `leads to` is sound there, since the switch ends its wait. The rule now tells the two apart.

After that, 2,500 seeds agreed without reuse, 1,937 by composition, and 4,000 by default. One nested model under `firing concurrent` made the oracle itself
list subsets until its process died, so it now draws at most five stations in a configuration.
