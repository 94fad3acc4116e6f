# history-time-limit-doubles-against

Found by the tester `history`, a model. On a cluster, `--time-limit 20 --against OLD` ended after 43 s.

**Cause.** The old model was checked after the new one, with the whole limit again.

**Fix.** Under a time limit both start together, as in a local check. To give the old model only the rest would have left it no time in just the case in
which its findings are wanted.

**Test.** `ClusterJobTest.underATimeLimitTheOldModelDoesNotWaitForTheNew`.

**Cost.** Under a limit, the two compete for cores.
