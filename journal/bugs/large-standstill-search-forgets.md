# A batch that `anytime` steps fill hung a check of 100,002 states

Case `large-standstill-search-forgets`. Found by a tester, which is a model.

**How it showed.** Three transitions, no property, and no count after 15 minutes.

**Cause.** `StandstillSearch` forgot all its answers at 4 MiB. A longer path to movement was forgotten at the next question, so each state walked it again. Only single searches had a budget.

**Fix.** Two parts. `KnownMovement` keeps half its room as landmarks, the states with the lowest hashes, so a walk ends at the next of those. That alone is still quadratic, with a small factor, once many paths interleave.
So the searches of a count are also rationed: 32 states for each question, beyond two full searches. Past that the job counts without them, and judges `no_standstill` backwards on sets, which is linear.
`TimeLockSearch` already has one budget for all its questions. Traces, exports and planned ends get the landmarks and no ration, since they have no other way.

**Test.** `StandstillSearchTest`. By hand on two threads of a busy machine: a batch of 1,000,000 took 11 s, 201 interleaved batches of 5,000 took 6 s.

**Cost.** A sort of the remembered states whenever they fill their room. A model that passes the ration is counted twice.

**What failed or was guessed wrongly.** Keeping the whole last path would have held up to 50 MB for each thread. Fingerprints would not be exact. States near movement must not be landmarks, since `PathBounds` needs their whole paths.
