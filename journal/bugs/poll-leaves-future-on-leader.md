# Each poll of an open job left a future on the leader

A lead of a tester, which is a model.

- **How it showed:** By reading only.
- **Cause:** A wait for one result hung a dependent on the job's ending, which stayed there after the wait had timed out.
- **Fix:** It waits as the command's bulk requests do, in a list that drops what is done.
- **Test:** None of its own, since the leak shows only in the heap. The tests of `wait` cover the new way.
- **Cost:** Each request and each ending looks through the waits that are open.
- **What failed or was set aside:** Nothing.
