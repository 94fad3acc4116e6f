# A failed `leads to` had no trace, or one of 100,000 steps

Case `large-loop-trace-walks-whole-period`. Found by a tester, which is a model.

**How it showed.** Four stations with different least times beside a jammed gripper. Nine steps show it.

**Cause.** A loop took the first edge until a state came again, and so went round the common period of all stations.

**Fix.** A loop that has not closed after 500 moves is begun again with `LoopCloser`. After 16, 64, 256 and more moves, that looks up to 256 moves backwards from where the latest rounds began, and takes a path there if the end is that near.
The loop still holds a whole round, so it meets the demands of fairness. All loops of traces use it. Sets have a new operation, `Listed`.

**Test.** `LongCyclesTest.aLoopDoesNotGoRoundTheCommonPeriodOfAllStations`. The case gets 24 steps.

**Cost.** Where no choice shortens the loop, each look is wasted, at most eight of them. Loops of up to 500 moves are as before.

**What failed or was guessed wrongly.** A search backwards to the end would go round the whole period where there is no choice, so it is shallow. My first test had windows so narrow that its loop closed by chance.
