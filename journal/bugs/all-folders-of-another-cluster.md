# Another cluster's folders on all members passed for a change of secret

A limit of 0.7.0 that a reviewer, which is a model, showed to be avoidable. The argument is in `../avoidable-losses.md`.

- **How it showed:** Its jobs were served.
- **Cause:** Nothing in the connection file outlasted a change of secret but names and addresses.
- **Fix:** `cluster init` writes a `cluster_id`. A catalog that never ran under it is foreign, and the members wait for the operator.
- **Test:** `ForeignCopyTest.theIdInTheFileTellsAChangeOfSecretFromAnotherClustersFoldersOnAllMembers`.
- **Cost:** Earlier releases refuse a file with that field.
- **Left:** Clusters whose file an earlier release made.
