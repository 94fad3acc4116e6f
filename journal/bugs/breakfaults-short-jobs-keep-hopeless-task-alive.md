# Short jobs keep a task that fits nowhere from ending

Case `breakfaults-short-jobs-keep-hopeless-task-alive`. **It is open.**

- **Found by** a tester that is a model, who tried to break the fix for a task that failed beside large neighbours. That fix caused it.
- **Shows as** a job that runs out of memory again and again, while other owners submit short searches. On a real node it was still running after 12 tries.
  Release 0.5.0 fails it after 8, and alone it fails after 2.
- **Cause.** A try costs nothing if another task held a sixteenth of the memory at any moment. Closing the nodes should bring a try without one,
  but guests of the express lane still come, and count as such tasks.
- **Fix.** None yet. To let guests excuse no try on closed nodes ends such a task, but brings the old bug back: `aTaskOutlastsAnyNumberOfLargeNeighbours` fails, since large neighbours arrive as guests too.
  Left to try: close the nodes to guests as well. That test forces a lack of memory even with no neighbour there, so it would have to be replaced.
  The earlier fix stays, since a valid job that fails for good is worse.
- **Test.** `LackOfMemoryTest.aTaskThatFitsNowhereIsGivenUpBesideAStreamOfShortJobs`, an expected failure.
