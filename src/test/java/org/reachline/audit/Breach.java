package org.reachline.audit;

/** Evidence that a promise was not kept. */
record Breach(Promise promise, String evidence) {
    enum Promise {
        RIGHT_ANSWER,
        NO_PARTIAL_VERDICT,
        COUNTEREXAMPLE_REPLAYS,
        NOTHING_LOST,
        RESULT_NEVER_CHANGES,
        ONE_JOB_FOR_A_KEY,
        EVERY_JOB_ENDS,
        DOCUMENTED_REPLIES,
        CLUSTER_RECOVERS
    }

    static Breach of(Promise promise, Exchange exchange, String problem) {
        return new Breach(promise, problem + ": " + exchange.describe());
    }
}
