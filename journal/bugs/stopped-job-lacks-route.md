# A job that stopped or failed gave a finding without its trace

The rest of case `KN8`. Found by a fixer, which is a model.

**How it showed.** With `--fail-fast`, or if a later configuration got no verdict, a finding behind a switch had no trace, though the result had room for it.

**Cause.** The path to another switch had taken the room of the path to this one, and only a complete job asked again.

**Fix.** Before it stops or fails, `JobDriver` asks again for the routes to its findings, in the tasks that were counted.

**Tests.** `CrowdedPathsTest.soDoesAJobThatStops` and `soDoesAJobThatFails`, both seen to fail before.

**Cost.** Only where a path has given way: the job ends some tasks later.

**Left.** Such a job does not ask again for a finding's own path that gave way, and a job at its time limit asks for nothing.
