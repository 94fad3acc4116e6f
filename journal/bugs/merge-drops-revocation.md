# A merge dropped a revocation whose clock was behind

A limit of 0.7.0 that a reviewer, which is a model, showed to be avoidable. The argument is in `../avoidable-losses.md`.

- **How it showed:** Two catalogs served. A name was revoked in one, under a clock that was behind, and its token of the other worked on after the merge.
- **Cause:** A revocation of another catalog was imported only if it was dated after a token. Tokens of 0.6.0 went by dates too.
- **Fix:** Every revocation is imported, and names all tokens that its owner has here. The log says whose tokens that ends.
- **Test:** `TokenLedgerTest.aRevocationOfTheOtherCatalogEndsAllTokensOfItsNameOnceWhateverTheClocks`. It replaces two tests that demanded the rule by dates. `TokensTest.aRestoreEnds...` now expects the cost below, and that other names and later tokens work.
- **Cost:** A token that was made after a restore ends once, if the later disk brings a revocation of its name. That was the bug `ops1-merge-ends-new-token`.
