# `--set` split a time at its comma

Case `public8-set-splits-time-at-comma`. Found by a tester that is a model.

- **How it showed:** `--set BAKE=3,300ms` checked 3 ms and 300 ms, and exited 0.
- **Cause:** Every comma separates values, and a bare number counted as units even beside a time.
- **Fix:** A list or range that mixes times with bare numbers is refused, and so is a value of a list with a leading zero, as in `1,000`. The message names both readings.
- **Test:** `SweepTest.aWrongRangeChecksNothing`.
- **Cost:** `--set T=0,5s` must be written `0s,5s`.
