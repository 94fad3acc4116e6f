# Another owner's slow properties left a job's quick ones undecided

Case `clients-others-property-costs-verdict`, found by a tester that is a model.

- **How it showed:** A job of 3 s under a limit of 9 s exited 3 beside a revision with six further, slow properties.
- **Cause:** It borrowed the other's run, and waited for at least 10 s whatever its time limit.
- **Fix:** A job waits for a borrowed run for at most a twentieth of its time limit, and then has its own run beside it. Under 40 s it does not borrow at all.
- **Test:** `AssembledRunTest.anotherRunIsWaitedForAtMostATwentiethOfTheTimeLimit`.
- **Cost:** Revisions that differ only in properties, and take over a twentieth of their time limit, are each counted.
- **Not chosen:** To ask for the own run once the count is known, in every job. Without a time limit the wait costs no verdict, and with one the count would be paid twice in a row.
