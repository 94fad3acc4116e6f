# `status` did not list the merged copies that stay on disk

Found by a reviewer that is a model. It has no case.

- **How it showed:** After a change of secret, each member kept a whole copy in `set-aside/merged-...`. Only one line of its log said so.
- **Cause:** Nodes listed only the copies that a leader could still read.
- **Fix:** They list those too, in the new state `merged`. No leader reads them, and no command waits for them.
- **Test:** `ForeignCopyTest.aMergedCopyThatStaysIsListedUntilTheOperatorDeletesIt`.
- **Cost:** One more value in the API and in the nodes' protocol, whose version this release has raised already.
