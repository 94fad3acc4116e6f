# What the page hid

A tester, a model, used the page of 0.6.0 in a browser and listed nine things. The worst two showed a failing model as fine: `--set` appeared nowhere, and `examples/cell/cycle.tnces` had a tick although `cycle_time` fails. `HonestPageTest` has a test for each.

## Where the list gets a job's constants

| Option | Why, or why not |
|---|---|
| Store them in the job's record or outline | A new version of the records, and the jobs of earlier releases would stay green. An outline is also missing while a job runs. |
| The page fetches each job's sources | A thousand requests, each of up to 24 MiB |
| **The leader adds the first part of the sources** | It is the table of contents, which already has the questions. It works for every stored job, and the leader does not unpack it. |

Listing 1,000 jobs, all with `--set`, took 102, 94 and 83 ms, against 79, 64 and 58 ms for 0.6.0. Each is the median of 15 requests, alternately, on a busy machine. The reply grew from 408 to 447 kB.

A query's answer is not in the list either. The page fetches each query's result once, 24 at a refresh, since queries are few.

## Smaller choices

- **A property of the whole model** belongs to no configuration. Marking only the one in which its trace ends would tick the others, where it may fail too. So every entered configuration without a finding of its own gets `M`. My first colour was a pale red, which in a screenshot looked like a known finding.
- **All edits** are computed when they are asked for, from the sources. Storing them would let one reformatted model swell every list of jobs.
- **A trace** drops the steps that do not fit, in place of scrolling them under the names.
- **A final page** now asks `/alive` every 2 s. Before, it stopped asking, and so never noticed that its member had died.

## A wrong guess: the revoked token

I thought that the page only lacked a sentence for status 401. In Chromium that code never ran. The reply asks for a password, so the browser holds the request behind its own dialog, and the page said "the cluster has not answered yet". Now a request of the page that carried a password is refused without that challenge. The page explains, and its button reloads it, which brings up the dialog. A headless browser shows no dialog, so typing a new token into it is not tested.

## A test whose expectation changed

`WebPageTest.aQueryIsNotCountedAsOk` wanted the mark `?` in an answered query's row, which was one of the complaints. It now wants no mark and nothing green, and the formula with its answer.

Another tester, a model, judged that test stricter than before: it keeps the tiles' counts, and also rules out anything green. On a real node, nine jobs that fail in seven different ways gave a night with none counted as ok.
