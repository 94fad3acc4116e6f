# An unedited module or configuration is reported as changed

- **Case:** none of its own; see `reuse-changed-module-not-named`.
- **Found by:** Earlier testers, which are models. It was a known issue.
- **Showed:** `reuse.changed` named the reader of a condition that rewiring had inverted. `against.modules` named a configuration that only named a renamed place.
- **Cause:** A task does not tell who negates a condition. Renames counted only inside their module.
- **Fix:** The driver looks up the modules that a result names by a hash of their guards as written (`RewiredModules`). Ignoring the sense of such tests would have missed `when full` becoming `when not full`. `PathRenames` follows renames into paths.
- **Test:** `RewiredModulesTest`, which replaces `ModuleHashesTest` since the fix is not in the hash of a task, and `EditsTest.aRenameIsNoChangeOfAConfigurationThatNamesThePlace`.
- **Cost:** A job that names a changed module with a condition input reads the store once more for each, and waits at most 2 s for that. A store of an earlier release lacks these hashes, so such a module may be named once more.
