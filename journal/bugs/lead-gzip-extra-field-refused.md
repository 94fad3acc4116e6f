# A gzip header with a free-form extra field was refused

A lead from the tester `strain`, which is a model.

- **It showed:** "The gzip data is damaged" for a file that gzip and 22f48e5 read.
- **Cause:** Commons Compress parses the subfields, and cannot be told not to.
- **Fix:** The JDK's stream reads gzip again. `WholeGzipStream` finds where its last whole member ended, and refuses anything but zeros after that, so a cut later header is still caught.
- **Test:** `SavedFilesTest.anExtraFieldInAGzipHeaderMayHoldAnything`; `onlyZerosMayFollowTheLastGzipMemberWhereverItEnds` guards the arithmetic at the ends of buffers.
- **Cost:** None; one library fewer.
