# A property that holds waits for the trace of a planned end

**Found by** a tester, which is a model, as a lead.

**How it showed.** With `--no-reuse --memory 4m`, one `AG` that holds took a check of a million states from 7 s to 149 s. With more properties and `--time-limit 60` the tester saw all undecided, and a message that blamed memory.

**Cause.** When properties do not fit, a further task on the whole graph decides those on reachability. Like any task it traced every goal that it met, here a deadlock behind all other states, and the job waited for that.
If that task failed or met the time limit, its cause was dropped, and the first task's lack of memory was named instead.

The loss of the verdicts did not repeat: once the further task had counted, its interim answer gave them at the time limit. They are undecided only if the limit comes before that.

**Fix.** `FollowUps` looks at the task's interim answer every second, and ends the task once every failing property has its trace. An undecided property names what ended the task that was to decide it.

**Tests.** `DroppedClaimsTest`: `aVerdictDoesNotWaitForAPathThatItDoesNotNeed`, `aFailingPropertyWaitsForItsOwnPath` and `anUndecidedPropertyNamesWhatEndedItsLastTask`.

**Cost.** A task that is ended early is not stored, so the next check runs it again.

**Left.** The further tasks for time locks, standstills and cycles still trace all that they meet. A time limit takes their verdicts from the interim answer.

A model rechecked that by reading: `OpenFaults` still waits for its whole tasks. That costs time only, and the manual claims an early end only for the task of the properties.
