# A quick property was undecided because a slow one came first

A known issue, first shown by testers and fixers, which are models.

**How it showed.** At a time limit.

**Cause.** Claims were judged in the order of their bytes.

**Fix.** `ClaimCost` sorts them into four kinds by their form. Within a kind, each run keeps its own order.

**Test.** `ClaimJudgeTest.claimsAreJudgedFromTheCheapestKindToTheDearest`.

**Cost.** Compositions that share the properties of one task all begin with the cheap kind, so they may repeat a little more of each other.

**Left.** A quick claim still waits behind a slow one of its own or a cheaper kind. Turns with growing budgets would need a search on sets that can be broken off.
