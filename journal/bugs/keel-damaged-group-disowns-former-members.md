# `catalog add` said that a running former member "does not answer"

Case `keel-damaged-group-disowns-former-members`. Found by the tester `keel`, which is a model.

- **How it showed:** After a change of secret and a recovery from a copy with a damaged `group`, a former member could not be added, and the message misled.
- **Cause:** The earlier certificates were lost with `group`, so that member's copy counts as another cluster's. The census dropped its reply, and worded that as silence.
- **Fix:** The message says that the node answers with such a copy, and what to do. The copy still counts as foreign, since nothing is left to show otherwise.
- **Test:** `ForeignCopyTest.aNodeOnItIsNotCalledSilent`.
