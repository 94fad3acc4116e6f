# The proof against time locks took the square of the switches, and could not be stopped

Case `strain-many-switches-outlive-job`. Found by the tester `strain`, a model.

- **Showed:** With 250 recipes and a switch between any two, a core stayed busy long after the job was cancelled, and nothing was decided.
- **Cause:** `ZenoProof` went through all switches for each switch, and never polled. `TimeProofs` went through them for each mode, and `CoverBuilder` through all modes for each switch.
- **Fix:** The switches are indexed by source and target once. Entries that reach the same modes share one `UnitedNet`. Those loops poll, and so does a search's meter. That model is now decided in about 10 s of one core.
- **Test:** `ProofBudgetTest.aCancelIsHeededWithinEachPhase`, which cancels from within each of 20 parts.
- **Cost:** None measured.

Threads that wait for another's result still do not poll. They need not: the one that works does, and all are cancelled together.
