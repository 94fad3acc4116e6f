# A tiny `--spread` job took the nodes that held another task's states

Lead `spread-shrinks-large-task`, of the tester `hub`, which is a model.

- **It showed:** In the simulation, a task that filled two of its four nodes was shrunk when a job of 1,000 states was spread over them. On four real nodes, a query beside such jobs ran out of memory up to three times, and once when alone. It lost no verdict in ten runs. With the fix it ran out once in each of five.
- **Cause:** A spread run takes all cores of its nodes but the coordinators'. The allocator shared the rest, and no task's need of memory can exceed what there is to share.
- **Fix:** What there is to share includes the cores of the groups that need several for their memory. They share those with the spread run.
- **Test:** `LackOfMemoryTest.aSpreadTaskTakesNoNodeWhoseMemoryAnotherTaskNeeds`.
- **Cost:** Both run slower while they share cores. Such a group still cannot grow onto cores that spread runs hold.
