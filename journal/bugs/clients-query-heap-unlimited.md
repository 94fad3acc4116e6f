# `query --memory` did not limit the heap

Case `clients-query-heap-unlimited`, found by the tester `clients`, which is a model.

- **It showed:** The heap could take 75% of the machine.
- **Cause:** The launcher's list of commands lacked `query`.
- **Fix:** It is in the list, which now has all commands that search in their own process.
- **Test:** `LauncherTest.aQueryHasTheHeapOfACheck`.
- **Cost:** None.
