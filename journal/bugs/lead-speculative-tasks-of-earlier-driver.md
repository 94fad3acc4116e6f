# A job that was driven again kept its earlier speculative tasks

A lead from a fixer, a model; shown in the simulation. A driver withdraws only from what it has asked for. If stored answers told the next one that a configuration is never entered, that task ran until the job ended.

**Fix.** A minute after a driver's last request, the leader withdraws its job from the unconfirmed runs that this driver has not asked for (`Job.leftovers`).

**Test.** `OrdinaryFaultsTest.aSpeculativeTaskThatANewDriverDoesNotAskForIsWithdrawn`. **Cost.** A task that is asked for even later starts again.
