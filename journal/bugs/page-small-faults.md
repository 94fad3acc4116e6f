# Five false statements of the web page

Case `page-small-faults`, found by the tester `page`, which is a model.

- **It showed:** A known failure of an own property had no mark; an invalid old model gave "nothing that changes the meaning"; a place `toString` broke the timeline; `safety` opened `safety two`; and the night's counts disagreed, or did not say that they cover one page.
- **Cause:** In that order: only new findings were listed; `against.error` was not read; objects were compared with a number; the first word was matched before the whole name; cancelled jobs were in the tile but not in the list.
- **Fix:** Each at its cause. Cancelled jobs have their own tile, undecided ones their own list, and a page that is not the only one says so.
- **Test:** In `WebPageTest`: `aKnownFailureOfTheModelsOwnPropertyIsShown`, `nothingIsClaimedAboutAnOldModelThatIsInvalid`, `aPlaceMayHaveTheName...`, `aFindingIsNotTakenForAnother...`, `theNightsCountsAgree...`. `whatIsUndecidedIsNotShownAsOk` now looks in the new list, with the same assertions.
- **Cost:** None. The counts still cover at most 1,000 jobs.
