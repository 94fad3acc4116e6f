# A flipped bit on two members ended all tokens

No case. Found by `AuditTest`, in one run of three.

- **How it showed:** After damage outside the catalog's folder and a power cut, the log said that all tokens had ended.
- **Cause:** The new file `catalog-marks` had one checksum and no spare, and a damaged one disowns every copy.
- **Fix:** It holds its contents twice.
- **Test:** `BirthmarksTest.noSingleFlippedBitDisownsACopy`
