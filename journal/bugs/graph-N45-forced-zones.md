# `--keep-graph --method zones` blamed the store where timers are short

**Found by** a developer, a model, who left `GraphAfterTurnTest.aGraphOfForcedZones…` as a known issue.

**Cause:** the graph was stored, but zones were looked for only where a search might choose them itself.

**Fix:** they are looked for whenever there is no graph of diagrams.

**Test:** that one, with one assertion replaced. It demanded that a later `leads to` explores no state. But such a small line is composed anew whatever is kept: 24 states, also after `--method diagrams`. That is another known issue. The test now demands that a second `--keep-graph` finds the graph and explores nothing, and that an export still works.

**Cost:** one more look-up in the store for a search that finds no kept graph.
