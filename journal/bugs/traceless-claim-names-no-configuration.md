# A query or property without its trace named no configuration

A known issue. Its finder and its fixer are models.

**Cause.** The configuration was read from the replayed trace. A trace whose route from the initial state was too long was dropped whole, though its last piece was known.

**Fix.** `TraceEnd` takes it from that piece. Without one, it names the only configuration of the task in which the markings of a query or an `AG` can occur. No stored format changes.

**Tests.** `CrowdedPathsTest.aQueryNamesTheRightConfigurationWithoutItsTrace`, which was expected to fail, and the two after it.

**Still open.** If the task itself gives no path, and the form allows several configurations, none is named (`andIfOnlyTheStatesTellWhichDoes`). That needs a further field in every stored verdict,
and a loop or a late response has no end until its trace is built. It was not tried.

**Second reader.** In the tests of jobs, the configuration that `TraceEnd` gives was that of the replayed trace in all 4,699 cases. The one from the form alone was that of the last piece in all 141.
