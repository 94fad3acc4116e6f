# A trial of another order overflowed the stack

Case `compose-order-trial-overflows-stack`, found by a tester (a model).

- **How it showed:** Composing eight buffers of 40,000 tokens ended in `StackOverflowError`.
- **Cause:** A trial past its work counted its states also from the polls of that very count.
- **Fix:** It does not count during upkeep. Any failure of a trial now costs only that trial.
- **Test:** `OrderTrialTest`.
- **Cost:** None.
