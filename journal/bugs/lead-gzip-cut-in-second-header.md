# A gzip file cut inside a later member's header passed

A lead from a tester, which is a model. It is real: the test failed before the fix.

- **Cause:** The JDK's stream takes any fault in a later header for the end of the file, so the rest of the model was dropped.
- **Fix:** Commons Compress reads gzip instead. My first version refused zeros after the last member, which gzip itself accepts; they are now skipped.
- **Test:** `SavedFilesTest.aGzipFileThatIsCutAnywhereInALaterMemberIsRefused`, `zerosAfterGzipDataMeanNothing`.
- **Cost:** One more library. Other trailing bytes, and an extra field that breaks RFC 1952, are refused with their cause. A file cut exactly between two members is valid gzip, and cannot be told.
- **Later:** The library went again: see `bugs/lead-gzip-extra-field-refused.md`.
