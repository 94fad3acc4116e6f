# `leads to` took a backward search for each step beside idle switches

Case `props-K10-leads-to-idle-switching`. It was known before, and a tester that is a model made it real.

**How it showed.** An order of 10,000 parts in two modes that `keep all` joins had no verdict after 220 s.

**Cause.** `withoutIdleSwitching` is a nested fixed point, and each round took out the states of one step.

**Fix.** After a few rounds, exploration does the rest in one `ProgressPass`. States that switch back and forth must not vouch for each other, so it holds a layer for each switch of a row, and `IdleSwitches`
bounds the rows from what the switches keep. The case takes as long as its control. Counting the steps up to the response, with a doubling cap, was considered and dropped: it laps every real cycle.

**Tests.** `SimulationTest.aLongResponseBesideIdleSwitchesIsJudgedInOneSearch`, which requires that pass, and `LocalExplorerTest`. Both compare with the definition.

**Cost.** 4 bytes a marking for each layer, only after the first rounds. Still open: with rows of over 255 switches, and under `--method compose`, it takes a round for each step as before.
The other half of K10, that a busy loop counts as progress, is not part of this fix.
Both were looked at again, and left. Fewer layers than the longest row would drop states that can avoid the response, and so pass a property that fails. A composition
follows `AF` back a step at a time in any case. `IdleSwitchesTest` shows the missing bound, and is expected to fail.
So is `ComposerCostTest.aResponseBesideIdleSwitchesCostsInProportionToItsLength`: 400 steps take 14 times the work of 100. The way back accounts for only a factor of 2.3 at 400.
