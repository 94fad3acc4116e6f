# After a change of secret, `catalog recover` kept an old or empty copy

Case `safe-new-secret-recover-keeps-worst-copy`. Found by a tester that is a model. It came with the rule that a copy knows whose it is; 22f48e5 does not have it.

- **How it showed:** One member was down, one whole, and the others had disks from before the upgrade, or folders that were formed again. `recover` kept one of those, and 4 of 5 results were gone.
- **Cause:** `Census` took the roster that best fits the connection file for this cluster's. A copy with no stored certificate always fits, and so does one that was just formed. The whole copy was dropped as foreign.
- **Fix:** `Ownership` ranks what speaks for a copy: the file's certificate, the same addresses, other addresses, and last a copy without any write. If unrelated copies share the best rank,
  `recover` changes nothing and names them. A member that was formed again counts as an empty disk, and stays a member.
- **Tests:** The recoveries in `UnknownPastTest`, and `CensusTest`.
- **Cost:** An old disk beside a whole copy of a later generation looks just like an upgraded catalog beside a foreign folder. The operator must stop the wrong node.
- **What failed:** The first fix put every possibly old disk last, so that one foreign folder outranked an upgraded catalog. The second put only a lone one last. That missed two such disks,
  and counted one twice if `catalog add` had listed its node under another machine than its own copy did.

## `recover`'s repeated looks

They came with the fix in `bugs/operator-recover-keeps-older-copy.md`, and kept the look that had heard the most nodes. That could still be one that had missed the best copy.
The answers of all looks are now merged, unless the last shows a leader. `CensusTest` has both, and `OtherReleaseTest` a later look that hears nothing.
