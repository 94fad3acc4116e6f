# The page misplaced a loop, and stepped through no trace

Case `page-trace-misdrawn`. Found by a tester, which was a model.

- **How it showed:** "Start of the loop" went one step too far back, no column marked the loop, and a trace that was left out had "Step 0 of 0".
- **Cause:** The moments begin with the initial state, which `loop` does not count. `trace_left_out` was not read.
- **Fix:** The index is shifted, the steps that repeat are marked, and a trace that is left out gets only its reason.
- **Test:** `WebPageTest.theLoopStartsAtItsFirstStepThatRepeats` and `aTraceThatIsLeftOutHasNoSteps`.
- **Cost:** None known.
