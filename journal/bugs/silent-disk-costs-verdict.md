# A task failed for memory while a large node's disk hung

- **Found by** a model, from a known issue which said only that such a task goes to disk.
- **Cause.** A lack of memory is not final while a node is missing. One that was left out for its disk did not count as missing.
- **Fix.** It is expected back for five minutes, like a lost node.
- **Test.** `NodeDiskTest.aTaskThatTheDiskCannotSaveWaitsForANodeWhoseDiskHangsForAWhile`. It was not shown on separate processes.
- **Cost.** A task that fits nowhere may fail five minutes later.
- **Left.** A search of seconds tries the disk before it waits for minutes, as it does for a lost node. So `aTaskWaitsForTheMemoryOfANodeWhoseDiskHangsForAWhile` is still an expected failure.
