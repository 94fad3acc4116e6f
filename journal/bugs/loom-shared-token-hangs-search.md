# A model of one state and 17 edges hung

Case `loom-shared-token-hangs-search`, found by a tester (a model). The release has it too.

- **How it showed:** On each scan, each of n parts stays or is lifted by the one crane: n + 1 steps. n = 16 ended in "no progress for 120 s", and composition refused n = 40.
- **Causes:** `StepBuilder` and `space.ActionSearch` tested maximality only at the leaves, so they built 2^n sets. The interpreter pruned, but only if each part's rivals were declared side by side.
  And `Probe` paid only for edges, so it repeated such a listing hundreds of times after the search had ended.
- **Fix:** `CrowdingSearch` decides whether the transitions that a branch leaves out can still all lose their tokens. It branches on their rivals and those rivals' causes, whatever the order of declaration.
  `StepBuilder` asks it once a start has met 32 dead ends and 4 more for each step, and `ActionSearch` after 256 decisions. It only prunes, so steps come in the same order, and it reads the marking through `TokenReads`.
  The interpreter shares no code with it, and branches in the same way. Probes pay for dead ends, and a scout's lap ends at a leg with too many.
- **Tests:** `RivalTransitionsTest`: six shapes of 40 parts in three orders, and random nets against the interpreter (run once with 10,000 seeds).
  Without the fix, five shapes time out in the stepper and in the interpreter, all six fail in a component, and the probe's test fails. The lap's limit has no test.
- **What remains:** The question is NP-complete, so a contrived net can still be slow. A probe can overdraw its budget by one listing.
  The work is polynomial for these shapes but steep: on a loaded machine, a check of 100 parts took 1 to 3 s, and one of 300 took 12 to 22 s.
- **Cost:** A counter for each step. Against the release, the processor time on the models with known answers is the same (factor 1.0).
- **Later:** The fix missed parts that also share a supply: see [gear-second-shared-place-hangs-search](gear-second-shared-place-hangs-search.md).
