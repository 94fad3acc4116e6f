# The order of two imports decided the verdict

Case `clients-import-order-decides-verdict`, found by the tester `clients`, which is a model.

- **It showed:** With a linked file reached by two paths, one order gave a deadlock and the other ok.
- **Cause:** A file is read once, but its imports were resolved beside the path that reached it first.
- **Fix:** `SourceCollector` notes each further folder from which a file is reached, and resolves its imports from there too, transitively. If one means another file or none, the model is refused as ambiguous, in either order and on a cluster too. Resolving beside the link's target was rejected: it would silently change what revisions that link their unchanged files mean.
- **Test:** `SourcesTest.aLinkedFileWhoseImportsDependOnTheWayToItIsRefusedInAnyOrder`.
- **Cost:** One more `realpath` for each import. Such models, which had some verdict before, are now invalid.
