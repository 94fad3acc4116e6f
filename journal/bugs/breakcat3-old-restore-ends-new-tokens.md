# An old restore ends the tokens of an empty start

Case `breakcat3-old-restore-ends-new-tokens`, found by a tester that is a model. **It is open.**

- **How it shows:** A catalog that was once restored loses its disk, and is started empty. The disk turns up and is merged, which ends all new tokens once. No job is lost.
- **Cause:** An empty start leaves no gap, so every gap of the copy counts as later.
- **Rejected, on paper:** A gap at the empty start would spare the tokens. But the two catalogs share nothing, so only clocks would order their gaps.
  Let the empty start's clock be ahead, and let the old disk be restored afterwards, where a token's owner is then revoked. The merge sees the same two gaps as in the case,
  and a revocation that seems older than the token. Today that token ends. With the new gap it would work again, which is worse than making tokens twice.
- **Test:** `RestoredCatalogTest.aRestoreBeforeAnEmptyStartEndsNoToken`, expected to fail.
