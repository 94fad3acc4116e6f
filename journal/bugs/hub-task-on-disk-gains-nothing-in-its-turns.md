# hub-task-on-disk-gains-nothing-in-its-turns

Found by the tester `hub`, a model. Beside a backlog of short jobs, a task that needed the disk stayed at 2.6 of its 8.3 million states for twenty turns.

**Cause.** A turn counted from the start of the attempt, and its length came from the states in memory. A task on disk holds few there. It restores in memory, runs out, and restores again on
disk, and by then its turn was over. The simulation showed the same for a task that composes for longer than a turn in each attempt, and for one whose suspensions save no checkpoint.

**Fix.** The leader measures how long an attempt restores, and how much it repeats of what the former one did. The task then searches for three times as long before it may be suspended. A turn
doubles with each suspension in a row that saved nothing. The task lets others pass for at least as long as such a turn lasts.

**Tests.** `BusyClusterTest`: `aTaskThatIsSlowToRestoreStillSearchesInItsTurns`, `aTaskThatComposesAgainInEachAttemptStillSearchesInItsTurns` and
`aTaskThatSavesNothingWhenItIsSuspendedGetsTurnsThatHoldACheckpoint`. Each also requires a third of the cores for the short jobs.

**Cost.** A turn on disk lasts about four times as long as restoring, and so grows with the task. Meanwhile only tasks of about a second, or of unknown length, share its cores.

**Not changed.** Each attempt still tries memory first, since a checkpoint does not say that its search was on disk. That time counts as repeated work.

**Open lead.** A timed model of 1e8 states (`press`, `--method explore`, two nodes of 16 MiB) ran out of memory 13 times in 400 s beside the backlog, and stood at 2.7e7 states.
Short tasks probably took its nodes' memory. That was seen once, with no control on an idle cluster.
