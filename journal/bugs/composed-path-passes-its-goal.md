# A composed path runs past its goal, and is left out

Found by the fixer `tracing`, which is a model, when a new test of kept graphs failed whenever composition won the race. 22f48e5 has it too.

**How it showed.** A counter violates an invariant after 140,000 steps and is stuck after 260,000. Composition gave neither trace.

**Cause.** The guided search joins the path to an earlier goal at its end. The violation holds there too, so it got all 260,000 steps.

**Fix.** A path that has no room is cut at its first state that meets the goal. Other paths are as they were.

**Test.** `LongTracesTest.aGoalOnTheWayToOneThatIsTooFarHasItsTraceInAComposition`.

**Cost.** At most 20,000,000 look-ups in a composition, and only for such paths.
