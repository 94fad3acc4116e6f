# A jam passes if the urgent switch leads to a mode that brakes the machine

Found by a tester, a model, in the case `final7-jam-hidden-by-braked-night`. 0.5.0 passes it too.

- **How it showed:** A revision that jams the press and shortens the shift gets `nothing new`, since Night has no edges.
- **Cause:** `Obligations.jamWatches` tries no switch into a planned end in which nothing moves.
- **What failed:** Trying all such switches caught it, but [left every edit of a batch unsure](break7-gaps-and-cost-of-the-wider-trial.md). There was no time for a rule that tells a brake from finished work.
- **Outcome:** No fault. The harmless revision has the same graph: see [the gate's contract](../the-gates-contract.md). `ForestalledJamsTest` has the case.
