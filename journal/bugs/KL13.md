# Traces overwrote each other without extended attributes

Case `KL13`. It was a known issue, first shown by a tester, which is a model.

- **How it showed:** `a-b/m.tnces` and `a/b/m.tnces` shared one trace file.
- **Cause:** Only an attribute told whose a file was.
- **Fix:** Where there are no attributes, `TraceFile` puts the mark after the JSON, as 64 spaces and tabs.
- **Test:** `TraceFolderTest.pathsThatDifferOnlyInSignsKeepTheirTraces`
- **Cost:** 64 bytes a file there.
- **What failed or was set aside:** A digest in the name would change the documented names for most paths, a further field the documented content, and an index file what a listing shows.
