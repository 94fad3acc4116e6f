# A wait across 40 free modes searched each 40 times

Case `core1-response-across-free-modes-crawls`. Found by a tester, which is a model.

- **How it showed:** 2,800 states took 217 s.
- **Cause:** Each search learnt the time behind one exit.
- **Fix:** Once a wait has taken a second exit, the waits behind all are asked in one round.
- **Test:** `ExchangedClaimsTest.aWaitThatCanTakeEveryExitCostsAFewTasksForEachMode`. The case takes 21 s on a loaded machine.
- **Cost:** A line behind an exit that no wait takes may be searched once more.
- **What failed, or was guessed wrongly:** Only waits that end in the next task are timed so. To follow all exits would take an unrelated way back for a circle. For longer waits, see `breakeng-response-through-changeovers-crawls`.
