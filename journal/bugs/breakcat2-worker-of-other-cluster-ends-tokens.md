# A worker from another cluster ended all tokens

Case `breakcat2-worker-of-other-cluster-ends-tokens`, found by a tester that is a model.

- **How it showed:** A worker joined a cluster of one member with its folder from another such cluster. All tokens ended, and replies spoke of lost jobs.
- **Cause:** Its note of how far the catalog had come named no cluster.
- **Fix:** The note holds the certificate's digest, and counts only against a catalog that has run under that certificate. So it outlasts a change of secret.
- **Test:** `OlderDiskWatchTest`. Its first form hung, since stopping a member of one test group also ended the lead of its namesake in the other.
- **Cost:** The note has a new form and name. No release wrote the old one.
- **Limit:** A cluster that is formed anew with the same secret is the same cluster on an empty disk, and its workers still say so.
