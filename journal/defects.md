# Making defects visible

Fallbacks dropped runtime exceptions, some without a log line, so a mistake in an engine could hide behind the other method. A model's review of the design found that.

The fallbacks stay. Whatever no limit, disk, link or order to stop explains goes to `Defects`, which logs it as an "Internal error".
`DefectWatch` fails any test in which that happens, unless the tests' own code threw the exception. The audit looks for the line in every node's log, and the comparing scripts in the command's output.

- The whole suite showed no hidden defect. Four tests hand the product a false path on purpose, and now also demand that it is noted.
- `WidestRanges` still drops a stack overflow. It only walks at random to word a message, and a search reports the same overflow as a limit.
- Tests that start their own processes see a defect there only if they read the log, as `ExtremeJobsTest` and `AuditTest` do.
