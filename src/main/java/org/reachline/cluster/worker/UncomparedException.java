package org.reachline.cluster.worker;

import org.reachline.cluster.protocol.JobEnding;
import org.reachline.platform.failure.NoVerdictException;

/** A driver has broken down over the old model, after the revision had got its own result. */
public final class UncomparedException extends NoVerdictException {
    private final transient JobEnding ending;

    public UncomparedException(String cause, JobEnding ending) {
        super(Reason.OUT_OF_MEMORY, cause);
        this.ending = ending;
    }

    /** Returns how the job ends if no other driver does better. */
    public JobEnding ending() {
        return ending;
    }
}
