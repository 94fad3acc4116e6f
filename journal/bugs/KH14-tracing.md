# Each stage past the time limit had its own allowance

Case `KH14-tracing`. Found by a model that read the project's records.

- **How it showed:** With thousands of traces, a job ended 2 to 5 s later than the manual says.
- **Cause:** The tracing took the whole 2 s, or tenth of the limit, and the replays then had a second more.
- **Fix:** Both share one deadline, of which the tracing leaves 0.7 s. The replays have that much however late a busy node begins them.
- **Test:** `InterimAnswersTest.theTracingAtTheLimitLeavesAPartOfItsTwoSecondsToTheReplays`.
- **Cost:** Under a short limit, a path has 1.3 s to be found, not 2 s.
- **What failed, or is left:** The step at hand, the last search and the conclusion keep up to a second each, since to cut those short costs verdicts. They mostly take far less.
