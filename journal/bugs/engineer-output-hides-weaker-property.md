# A property is weakened through an output

- **Case:** `engineer-output-hides-weaker-property`.
- **Found by:** A tester, which is a model.
- **Showed:** A buffer overflowed, its output `overfull` was narrowed, and the revision passed `--new-only`.
- **Cause:** Properties were compared as text.
- **Fix:** A local property is compared by a digest of its resolved formulas. A top-level one keeps its text, and each output that it names keeps its resolved value in each configuration.
- **Test:** `HiddenFaultsTest`.
- **Cost:** Any edit of an output that a property reads is unsure.
