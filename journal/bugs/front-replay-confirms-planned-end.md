# front-replay-confirms-planned-end

**Found by** the tester `front`, a model. It has two forms.

`replay` confirmed a standstill from which every path leads to a planned end. `PropertyReplay` had been mended for that by the time of the rerun
(`ReplayClaimsTest.aStandstillBeforeAPlannedEndIsNoFailure`).

The second form still showed: a deadlock's trace with a field `formula` was said to satisfy that formula, which nothing had judged.

**Fix.** The field counts only in the trace of a query, where it is judged. Elsewhere it is ignored like any unknown field, and the message names the claim that was checked.

**Test.** `ReplayClaimsTest.aFormulaBesideAnotherClaimIsNotCalledSatisfied`. **Cost.** None.
