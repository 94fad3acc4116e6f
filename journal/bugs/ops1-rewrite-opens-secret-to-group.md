# Rewriting the connection file opened it to its group

Case `ops1-rewrite-opens-secret-to-group`. Found by a tester, which was a model.

- **How it showed:** A file of mode 600 with one reader in its access control list had mode 640 and no list after `catalog add`.
- **Cause:** With a list, the group's bits are its mask. Only the mode was copied.
- **Fix:** `DurableFiles.copyAccess` copies the list too, or else clears those bits. The JDK has no view of such lists, so `AccessLists` calls the C library.
- **Test:** `AccessListsTest`.
- **Cost:** Replacing a file that its group may read links two native functions, once in a process.
