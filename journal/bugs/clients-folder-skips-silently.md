# A folder's linked subfolders and `.xml` nets were passed over

Case `clients-folder-skips-silently`, found by the tester `clients`, which is a model.

- **It showed:** Exit 0 and a green JUnit file for a night with a deadlocked revision.
- **Cause:** The walk followed no link to a folder, knew two extensions, and had no branch for the rest.
- **Fix:** `ModelFolder` puts every entry that is not hidden in a list. Linked folders are followed, each real folder once; nets are told by their content; what cannot be read becomes an invalid model; the rest is named on standard error.
- **Test:** `ModelFolderTest`.
- **Cost:** Up to 1 MiB of each other file in the folder is read. A backup such as `net.pnml.bak` is now checked.
