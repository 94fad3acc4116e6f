# A loop's variable hid a place

Listed under "Silently accepted". Found by a tester that is a model.

- **How it showed:** In `for p in 1..2 { invariant i[p] : p <= 2 }` beside a place `p`, the invariant compared two numbers and always held.
- **Cause:** A variable is put in before names are resolved.
- **Fix:** A formula that reads such a name is refused, with both meanings. Elsewhere the variable can mean only one thing, and stays valid.
- **Test:** `SlipsTest`.
- **Missed at first,** and found by a new tester that is a model: a query about a PNML net.
