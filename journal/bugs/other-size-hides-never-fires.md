# One size of a module excused a transition that never fires in another

Found by a tester that is a model.

- **How it showed:** `deny never_fires` passed `fetch[2]` of `Robot(3)`, because `Robot(2)` fires or allows it in another mode. Written out as two modules, the model failed.
- **Cause:** A declaration was told by its path and its place in the text, which all sizes share. The deciders get no places at all.
- **Fix:** `DeclaredTransition` is the path and the module with its sizes, for the count, the deciders and `allow`.
- **Test:** `NeverFiresBySizeTest`.
- **Also:** The oracle had the same mistake, so no comparison found it. It now goes by the manual too.
