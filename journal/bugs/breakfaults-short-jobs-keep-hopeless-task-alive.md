# Short jobs kept a task that fits nowhere from ending

Case `breakfaults-short-jobs-keep-hopeless-task-alive`.

- **Found by** a tester that is a model, who tried to break the fix for a task that failed beside large neighbours. That fix caused it.
- **Showed as** a job that ran out of memory again and again, while other owners submitted short searches. On a real node it was still running after 12 tries.
  Release 0.5.0 fails it after 8, and alone it fails after 2.
- **Cause.** A try costs nothing if another task held a sixteenth of the memory at any moment. Closing the nodes should bring a try without one,
  but guests of the express lane still came, and counted as such tasks.
- **Fix.** Once a guest has taken such memory on closed nodes, the task's later tries close them to guests too. Guests that are there give way.
- **What failed.** To let guests excuse no try on closed nodes brought the old bug back, since large neighbours arrive as guests too.
- **Test.** `LackOfMemoryTest.aTaskThatFitsNowhereIsGivenUpBesideAStreamOfShortJobs`, which was an expected failure.
  `aTaskOutlastsAnyNumberOfLargeNeighbours` forced a lack of memory even when the neighbour had been kept out, which is a task that fits nowhere. It now does so only if the neighbour has started.
- **Cost.** Short jobs wait during such a try, if it has all nodes. Closures start at a minute, and double with each try that is crowded all the same.
