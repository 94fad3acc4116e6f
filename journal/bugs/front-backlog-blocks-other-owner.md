# front-backlog-blocks-other-owner

Found by the tester `front`, a model. One owner's long jobs held all 16 driver seats of each core, and another owner's second job, of one state, was not even read.
The same tester suspected that jobs which wait for one shared task fill all seats while cores idle. That showed in the simulation, and so did a first job that
waits behind those of many owners.

**Cause.** A seat was never taken back, though a driver that waits does nothing with it.

**Fix.** When no seat is free, a job whose driver has been silent for 5 s gives up its own (`Parking`). Its tasks run on, its answers are kept, and it is read again
when a task ends or its time limit is due. It gives way to a job that had a driver before, to an owner with no job or two fewer under way, and to anybody if it only
shares others' tasks. So the tasks that the leader holds stay bounded. More seats for owners below their share would only have moved the limit.

**Tests.** `StarvationTest`: `anOwnersSecondJobGetsADriverFromAnothersBacklogWhichStillEnds`, `anOwnersFirstJobGetsADriverHoweverManyOwnersWait`,
`jobsThatWaitForOneTaskLeaveTheIdleCoresToOthers`.

**Cost.** While all seats are taken, some models are read more than once. An owner's own jobs still start in their order.
