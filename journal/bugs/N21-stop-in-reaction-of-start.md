# A timer that FORTE would not stop got no warning

A known issue, looked at by a model.

**How it showed.** FORTE 3.1.0 let an `E_DELAY` expire that got START and STOP in one reaction, and an `E_RDELAY` with two STARTs expired twice. Both were run.

**Cause.** FORTE handles removals before additions at each tick. The model's timer has one clock, and is cancelled.

**Fix.** Only a warning, which is no fix: `execution_rules` names each timer for which some reaction does this. Two reactions within one millisecond get none.

**Tests.** `BlockWiringTest.aTimerThatIsStoppedInTheReactionOfItsStartIsNamed`, and the known issue after it.

**Cost.** Still open.
