# Jobs without reuse kept a new owner's large model waiting (KH13)

- **Found by** a tester (a model) of an earlier release. It was a known issue.
- **Showed as** a job that did not start while jobs with `--no-reuse` had all seats, and the leader held 16 MB of their answers.
- **Cause.** Such jobs then gave no seat up, lest an answer be lost.
- **Fix.** They give it to the first job of an owner who has none under way, unless a job that would lose nothing can.
- **Test.** `StarvationTest.largeAnswersKeepNoNewOwnerOutAmongJobsWithoutReuseEither`, which was an expected failure. It was not shown on separate processes.
- **Cost.** Once the leader holds 32 MB, the job that gave way may have to compute answers again.
