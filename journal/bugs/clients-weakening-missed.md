# A changed invariant was missed if declarations were also reordered

Case `clients-weakening-missed`, found by the tester `clients`, which is a model.

- **It showed:** `nothing new`, with an empty `weakened`.
- **Cause:** To tolerate renaming, formulas were compared by place index whenever the nets had equally many places.
- **Fix:** `PlaceRenaming` accepts equal indexes only if no old name has moved, and the renamed places keep their tokens and transitions; with several new words, the whole net must. Two neighbours were fixed with it. All PNML formulas had the same empty spelling, so a changed one was never listed. And a failing invariant or property that was rewritten until it held was called fixed; it is now unchecked.
- **Test:** `ComparisonTest.anInvariantThatWatchesAnotherPlace...`, `aFindingThatIsNoLongerLookedFor...`, `aFailingPropertyThatIsRewrittenIsNotFixed`.
- **Cost:** A rename together with an edit of the same transitions now counts as a change. Rewriting a failing check gives exit 3 with `--new-only`, as deleting it did.
