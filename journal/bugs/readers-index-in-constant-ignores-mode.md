# An index in a constant kept the top level's value in a mode

Case `readers-index-in-constant-ignores-mode`. Found by a tester that is a model.

- **How it showed:** `constant BAKE = TIME[RECIPE]` stayed `TIME[1]` in `Cake(RECIPE = 2)`, and a missed deadline passed. So did both sides of `set`, the ranges of arrays of constants, and enumerations with an array among their values.
- **Cause:** Each definition was written out once, at the top level. Only the arithmetic was done again for a configuration.
- **Fix:** One rule, in `Shaped`: what is written out remembers the constants that decided it, and is written again where one of them differs. The right side of an assignment is written out by the configuration that reads it. The brackets of a configuration's name cannot follow its modes, since they say which configurations exist, so they are refused if the two readings differ. Refusing every such definition was the other choice, but the manual promises that they follow.
- **Test:** `ConstantsOfModesTest`.
- **Cost:** An element that only the top level's range has keeps its definition in a smaller mode, so that bases and modules can still name it.
- **What the first fix broke or missed,** by a new tester that is a model: a definition without a value in some mode, such as `T[N]` for `N = 0`, refused the model though nothing read it. `--against` listed the derived values as `set` lines. A module could not name an element that only its mode has. `Member.DerivedConstant` mends the first two, and `Constants.forModules` the third.
