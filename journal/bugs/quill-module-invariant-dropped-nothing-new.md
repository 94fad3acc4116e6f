# A new instance lost an invariant that the revision took out of its module

Case `quill-module-invariant-dropped-nothing-new`, found by a tester that is a model. 22f48e5 has it.

- **How it showed:** A revision added an instance of a module, and deleted or loosened the module's invariant that the instance broke. `--new-only` exited 0.
- **Cause:** Only the flat invariants of old configurations and of bases were compared. A module is a template just as a base is.
- **Fix:** `ModuleInvariants` lists the invariants that each module's text has lost, and `Weakenings` reports them for every entered configuration with a new instance of it.
- **Cost:** The comparison is by text. An invariant that is reworded in its module, or whose places are renamed amid other edits, makes a revision with a new instance unsure.
- **Test:** `ComparisonTest.aNewInstanceIsHeldToWhatItsModuleHadInTheOldModel`, seen to fail without the fix.
