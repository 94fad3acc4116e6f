# A very wide guard stalled a search of 6 states for a minute

Case `stress-wide-guard-costs-verdict`. Found by a tester, which is a model.

**How it showed.** With a guard of 262,144 terms, `--time-limit 20` gave no count.

**Cause.** The probe for unboundedness counted only places, and read the guard in thousands of states.

**Fix.** `Probe` also pays for the widest guard with each try, and for all guards with each state, those of switches too. That covers its walks, cones and breadth-first search. It pays the larger of the old and the new cost, so ordinary nets are probed as before.

**Test.** `WideGuardsTest`.

**Cost.** A model with very wide guards gets shorter walks, so its growth may be proved later, or not at all.
