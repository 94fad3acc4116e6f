# `--keep-graph --method zones` blamed the store where timers are short

**Found by** a developer, a model, who left `GraphAfterTurnTest.aGraphOfForcedZones…` as a known issue.

**Cause:** the graph was stored, but zones were looked for only where a search might choose them itself.

**Fix:** they are looked for whenever there is no graph of diagrams. That test passes now, and also exports the line afterwards.

**Cost:** one more look-up in the store for a search that finds no kept graph.
