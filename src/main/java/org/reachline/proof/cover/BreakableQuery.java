package org.reachline.proof.cover;

/** A query whose proof one finite run can break. */
public sealed interface BreakableQuery permits SafetyQuery, WaitQuery {
    /** Returns up to which time its observer's clock must be exact. */
    default long horizon() {
        return 0;
    }
}
