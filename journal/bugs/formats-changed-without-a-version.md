# A format could change without its version

Found by a reviewer that is a model.

- **How it showed:** twice, before a release, a build changed what a checkpoint or a catalog's record holds and kept the version. A mixed cluster then lost its leader, and could have resumed a checkpoint to a wrong outcome.
- **Cause:** raising a version relied on memory.
- **Fix:** a test ties each format's version to a digest of the records that it reaches, with their components, types and JSON names.
- **Test:** `FormatVersionsTest`. It cannot see a change of meaning that keeps the shape, or bytes that are written by hand, but for those of canonical tasks.
