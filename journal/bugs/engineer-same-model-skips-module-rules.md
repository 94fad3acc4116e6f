# An unused module loses its rules unnoticed

- **Case:** `engineer-same-model-skips-module-rules`.
- **Found by:** A tester, which is a model.
- **Showed:** Removing an invariant, a property or `required` from a module without instances passed, if nothing else was edited.
- **Cause:** Equal flat models skipped the comparison of modules.
- **Fix:** It is skipped only if the text of all modules is also equal but for names and order, which `ModuleGraph` tells.
- **Test:** `ObligationsTest.aModuleWithoutInstancesKeepsItsDemands`. Three lines of `ComparisonTest` expected the pass, against the manual, and now expect exit 3.
- **Cost:** Moving an invariant from a module to a configuration is unsure, as the manual says.
