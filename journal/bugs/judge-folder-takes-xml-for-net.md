# XML that only mentions `<pnml` was taken for a net

Case `judge-folder-takes-xml-for-net`, found by the tester `judge`, which is a model.

- **It showed:** A stylesheet in a healthy folder became an invalid model, exit 2.
- **Cause:** The whole first MiB was searched for the tag.
- **Fix:** Only the first start tag counts, past comments, instructions and the DTD. It is found by a pattern and not by the parser, so that a net with a damaged prologue is still reported as invalid.
- **Test:** `ModelFolderTest.onlyItsRootElementMakesAFileANet`.
- **Cost:** A net whose DTD has an entity that holds a tag is named as left out, unless it is called `.pnml`.
