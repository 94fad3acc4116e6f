# Stored values outlived the rules that had made them

Found by the reviewer of 0.7.0, which is a model.

- **How it showed:** A build that differed only in `JudgingRules.engines` still reused all 40 modes of a line.
- **Cause:** Each kind of value had to put that number into its own key, and lemmas, saved counts, proofs and modules' spaces did not.
- **Fix:** The number stands in the header of every stored file, so no kind can forget it, and a file with another is deleted when it is met. The keys' own copies are gone. A wrapper around the store was the other choice, but five places make a store.
- **Test:** `FolderStoreTest.aValueThatWasMadeByOtherRulesIsAMissWhateverItsKind`.
- **Cost:** The store's format is 3, and all its values are computed again once.
