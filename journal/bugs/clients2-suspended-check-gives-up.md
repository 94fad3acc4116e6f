# A suspended command called a healthy cluster unreachable

Case `clients2-suspended-check-gives-up`. Found by a tester, which is a model.

- **How it showed:** After Ctrl-Z for over three minutes, `result --wait` gave up at once.
- **Cause:** The command counted its own pause as the cluster's silence.
- **Fix:** Its patience runs on `AwakeClock`, which leaves such pauses out.
- **Test:** `AwakeClockTest`
