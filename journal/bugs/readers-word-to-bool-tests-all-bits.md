# `WORD_TO_BOOL(6)` was TRUE

Found by a tester that is a model. The expected value was confirmed on FORTE 3.1.0.

- **How it showed:** A branch went the other way than on FORTE. `INT_TO_DWORD(-1)` also had 32 bits set, not 16.
- **Cause:** A conversion kept the number. FORTE copies bits from and to a bit string.
- **Fix:** `StArithmetic.converted` copies bits.
- **Test:** `ForteValuesTest`.
- **Cost:** `INT_TO_BOOL` and its kin, which 4diac lacks, are refused.
