# The search for rival types missed a hidden or late library

Found by a tester that is a model, in the fix for rivals by name.

- **How it showed:** A model had moved, and its revision broke a type in `.deps/types`. OLD was read with that type, and the gate said "nothing new". So it did if OLD's checkout had over 20,000 other files.
- **Cause:** Rivals came from a listing that passes over hidden folders and ends silently at its limit. No rival found counted as none.
- **Fix:** A file of the other model is also sought directly, under each end of its own path. That only adds refusals. A library that was renamed as well is still missed there, and is a known issue.
- **Test:** `ComparedLibrariesTest.aMovedModelsHiddenLibraryIsARival`.
- **Cost:** No further tester has tried it. The same tester's other find, that a sibling revision's override refuses an unchanged revision, is open: a hurried rule for dropping rivals could pass a broken one.
