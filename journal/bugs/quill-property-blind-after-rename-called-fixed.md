# A renamed place blinded a property, and its failure was called fixed

Case `quill-property-blind-after-rename-called-fixed`, found by a tester that is a model. 22f48e5 has it.

- **How it showed:** Two modes had the path `press.jam`. A revision renamed it in one, where the unchanged property then read no tokens. `--new-only` said `Fixed` and exited 0.
- **Cause:** Properties were compared only by their spelling.
- **Fix:** A property checks less, and its failure is `unchecked`, if an entered configuration has lost a place that it read and gained another.
  A place that only goes cannot have been renamed, and counts as a repair. `live` needs nothing: it is harder to meet with fewer transitions.
- **Test:** `ComparisonTest.aPropertyThatARenamedPlaceHasLeftIsNotCalledFixed`, seen to fail without the fix.
