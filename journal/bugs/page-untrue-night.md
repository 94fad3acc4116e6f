# The page and `status` said what was not so

**Found by** a tester, a model, who drove the page in a browser during a night. There is no case.

| It showed | Cause | Fix |
|---|---|---|
| A running job with 40 failures was under "0 with findings", hidden by the filter for attention, and without links. So were a failed or cancelled job's findings. | Tiles, lists and the filter went by one standing for each job, and "running" or "failed" came first. | `failsUncompared` holds however far a job has come. Such a job is in two tiles. `status` says `FINDINGS so far`. Traces come only once it has ended, and the page says so. |
| The night's end receded for ever. | A task without an estimate was taken to need as much again as it had had, and the pace of ended jobs was applied to any job. | There is an end only while each job advances, and is within its tasks' estimates or under twice the cost of the last 100. Otherwise it is "unknown". |
| 1,161 undecided verdicts were headed "decided", above a table of 35,000 pixels. | The revision's page printed the status, which is no verdict. | It leads with the words of the night's badge, and the numbers. Long lists scroll in a box. |
| An accepted change had an empty badge, under an untrue tile. "Nothing new" counted uncompared passes. No screen named the old model. | The tile's label and the badge each had a list of remarks of their own, and one standing meant two things. | One list of remarks makes both. The leader reads `old_model` from the stored sources, so jobs of earlier releases have it too. |
| A drained node stayed "draining" and counted as working. One that left by `TERM` was `LOST`. | The leader's list of lost nodes ignored the farewell. | It is `stopped`. It stays in the list, since a `--spread` waits for its return. An idle drained node "takes no work": the leader cannot tell whether it has handed over its files, so it does not say "empty". |
| A query's trace was missing. | Only failures had timelines. | The witness follows the counterexamples. |
| Marks lay off the screen at 1,280 pixels, and later steps were too pale. | 60 columns stood behind four others, whatever the width. | Verdicts come first, get the columns that fit, and the rest wraps. Later steps are in italics. |
| With `--only`, two screens gave two counts. A `live` failure gave its cause twice. | One summed the selected configurations. The message stood both beside the trace and in the table. | The revision gives both counts by name. The cause stands beside the trace alone. |

**Tests:** `HonestPageTest` in Chromium, `StatusReportTest`, `JobAccountingTest.theEndIsUnknown…` and `DrainTest.aNodeThatIsToldToEnd…`.

**Cost:** a list of jobs reads one or two more small records for each job. On a narrow screen, the owner and the times may need scrolling.
