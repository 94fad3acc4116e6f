# `result SECRET` printed the secret

Case `operator6-result-prints-secret`, found by a tester that is a model.

- **How it showed:** The result was named after the argument, and its error repeated that.
- **Cause:** An unknown job is reported as a result, and only errors were hidden.
- **Fix:** That of [a secret in place of a model](secret-printed-as-a-name.md). But then the client put stars for its own secret before any form was hidden, so `cancel` no longer said `[hidden]`. `ClusterClient.masked` now hides forms first.
- **Not redundant:** The client hides the job in its error, which `cancel` and `--other-ending` print. `JobWatcher` hides it in the result's names, which it takes from the argument.
- **Test:** `MisplacedCredentialsTest.aSecretInPlaceOfAJobIsNotQuoted`.
