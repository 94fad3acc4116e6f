# Two revisions got one trace file

Case `clients-traces-overwritten`, found by the tester `clients`, which is a model.

- **It showed:** The second command overwrote the first one's trace.
- **Cause:** Only the last 70 bytes of a path were kept.
- **Fix:** A long part keeps both ends and a digest of the whole. Short paths keep their names, since scripts rely on them; so two that differ only in signs, such as `a-b/m` and `a/b/m`, still share a name across commands.
- **Test:** `OutputFilesTest.longPathsThatDifferOnlyInTheMiddleKeepTheirTraces`.
- **Cost:** Names with a part of over 70 bytes change.
- **Later:** Each file notes its model in an extended attribute, and another model takes the next number, as within one command. A digest in every name would have broken scripts, and a
  hidden index those that read the whole folder. A file system without such attributes behaves as before. Test: `OutputFilesTest.pathsThatDifferOnlyInSignsKeepTheirTraces`. That of `TraceFolderTest` has no attributes, and is expected to fail.
