# Models of six states took minutes with many claims and `fair` lines

Case `many-claims-and-fair-lines`. Found by a fixer, a model, that tried pairs of extremes.

- **How it showed:** 300 instances with 300 `rare` lines or local properties each, and 300 failures under 300 `fair` lines, each took over 40 s.
- **Cause:** For each claim, the `rare` lines were joined one by one, the entry states made anew, and all verdicts copied. A trace was replayed for each `fair` line.
- **Fix:** Each is done once. The verdicts are copied for at most 1,000 of the claims, and once a second.
- **Test:** `ManyClaimsTest` counts the copies. The other three have no test of their own: the `rare` lines now take 14 s, and the failures 6 s, on a busy machine.
- **Cost:** If a search with over 1,000 claims fails, up to a thousandth of its verdicts, of the last second, are not kept.
- **What is left:** Each claim still asks the owners at least once, so 90,000 had not ended after 70 s. Nor had 300 kept modes with a timer of 300,000.
