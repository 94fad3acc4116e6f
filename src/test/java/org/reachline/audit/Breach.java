package org.reachline.audit;

/** Evidence that a promise was not kept. */
record Breach(Promise promise, String evidence) {
    enum Promise {
        /** Counts, verdicts, times and warnings equal those of a local check or query without reuse. */
        RIGHT_ANSWER,
        /** Only {@code complete} carries the model's counts, and the unbounded model never does. */
        NO_PARTIAL_VERDICT,
        /** {@code replay} confirms each trace, or only its steps if the model is large. */
        COUNTEREXAMPLE_REPLAYS,
        /** An export that succeeds or looks complete has the states, ids and edges of a local one. */
        EXPORT_IS_WHOLE,
        /** No 404 for an acknowledged job, no {@code running} after a result, and each job in each member's last list. */
        NOTHING_LOST,
        /** All final replies for a job are equal, also those to {@code cancel}. */
        RESULT_NEVER_CHANGES,
        /** A verdict that a running job has shown is in its result, if that has verdicts. */
        SHOWN_VERDICT_STAYS,
        /** One id for a key, and no second job in the list. */
        ONE_JOB_FOR_A_KEY,
        /** Each job ends within 4 minutes of the last fault and its {@link Workload#extraTimeFor extra time}, and only the unbounded model fails. */
        EVERY_JOB_ENDS,
        /** A search goes on from the last checkpoint that it saved, unless both copies of a file may be damaged. */
        RESUMES_LAST_CHECKPOINT,
        /** A token reads jobs at every member until it is revoked, and makes no tokens. */
        TOKEN_HAS_ITS_RIGHTS,
        /** No member takes a token once its revocation has been acknowledged. */
        REVOKED_FOR_GOOD,
        /** A valid request gets success, 429, 503 or no reply. A command succeeds unless the cluster is unreachable or a disk is full. */
        DOCUMENTED_REPLIES,
        /** Within 90 s all nodes have joined, members have caught up and slowed nodes are taken back. TERM ends a node, a drain ends, and a lost member is replaced. */
        CLUSTER_RECOVERS,
        /** No node logs an internal error, even one that a fallback covers for. */
        NO_DEFECT
    }

    static Breach of(Promise promise, Exchange exchange, String problem) {
        return new Breach(promise, problem + ": " + exchange.describe());
    }
}
