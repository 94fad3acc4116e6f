# A fault in one order of the start hid the other orders

Found by a tester that is a model, in the mended reader. A model fixed it.

- **How it showed:** One `E_RESTART` divided by what a later one sets. Only the division by zero was found, a property that fails in the other order held, and the gate passed a revision that broke it.
- **Cause:** Races are learned from deliveries, and the fault ended the run before the rest of its round.
- **Fix:** The rest of that round is delivered for its races alone, and any two faults in it race. Later rounds cannot come before the fault in any order.
- **Not chosen:** Letting the fault race with all that waits. Then one fault among twenty blocks has too many orders.
- **Test:** `BlockSystemsTest.aFaultInOneOrderOfTheStartHidesNoOther`.
- **Cost:** Nine `E_RESTART` blocks that each fault in the same round are refused.
- **Left:** By reading only: whether more than 256 events wait can depend on the order, and that makes no race until one order overflows.
