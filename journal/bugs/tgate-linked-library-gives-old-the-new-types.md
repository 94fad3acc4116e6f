# A linked library gave both models the same types

Found by a tester that is a model, in the mended gate.

- **How it showed:** With `old/types -> vendor/v3` and `new/types -> vendor/v6`, `--library new/types` passed a broken revision.
- **Cause:** The link was resolved before its copy was sought. If the models' own folders were links to one folder, the two had no checkouts at all.
- **Fix:** `Checkouts.positionOf` resolves links from the left, and stops as soon as the path lies in a checkout. The checkouts follow the models' paths as given if only those hold a library.
- **Test:** `ComparedLibrariesTest.aLinkedLibraryStandsWhereItsLinkIs` and `modelsInOneLinkedFolderKeepTheirTypes`.
- **Cost:** None.
