# A model was left out as a library

Case `clients-model-left-out-as-library`. Found by a tester, which is a model.

- **How it showed:** A folder exited 0 although an imported model, valid only with `--set`, had a deadlock. A main file that had lost its `import` was left out too.
- **Cause:** `ModelFiles` read the file without the command's constants, and took every file without a configuration for a library.
- **Fix:** A file is a model if it is valid with or without `--set`. One with `initial`, a switch, a property, fairness or an `allow ... in` is a library only if a checked model imports it.
- **Test:** `ModelFolderTest.anImportedModelThatNeedsItsConstantsSetIsChecked` and `aFileThatNeedsAConfigurationIsLeftOutOnlyIfAModelImportsIt`
- **Cost:** A folder with a file of properties that none of its models imports now exits 2.
