# A switch statement that made no switch was dropped, and times served as the ends of a range

Case `gates-N16-switch-dropped-silently`. Found by a tester that is a model.

- **How it showed:** `switch s : Steel, Sharp -> Blunt` made nothing where `where` left its target out. `place a[0s..3s]` was read as 0..3.
- **Cause:** Nothing looked at an empty result. Only single indices were tested for being times, and `if BAKE > 2` compared a time with units.
- **Fix:** `no_effect` for a statement that makes no switch in any turn of its loops. The expansion now knows each number's dimension, by the rule that checks intervals, and its own second rule is deleted.
- **Test:** `SlipsTest`.
