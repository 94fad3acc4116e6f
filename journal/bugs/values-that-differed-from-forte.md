# Conversions, shifts and F_LIMIT differed from FORTE

Found by the fixer, a model, in the source of FORTE and by random algorithms. See `../structured-text-against-forte.md`.

- **How it showed:** An INT that was assigned `INT_TO_SINT(300)` was 44, and is 300 on FORTE. A negative shift or rotation gives 0 there, and one that is too far is undefined. The least DINT divided by -1 crashes it. `F_LIMIT` differs from `LIMIT` if MN is above MX.
- **Cause:** The values came from the standard, or from what Java does.
- **Fix:** Each is now what FORTE gives, or a fault, or not tracked.
- **Test:** `ForteValuesTest`, `StStatementsTest`, `BlockValuesTest`.
- **Cost:** A controller is refused if a value that is no longer tracked decides something.
